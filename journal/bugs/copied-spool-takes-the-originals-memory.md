# A recorder on a copy of a spool folder took the live writer's shared memory

Status: fixed

**Found by** a model that ran `record` on a copy of a live local folder.

**How it showed.** The copy's recorder sent the live writer's records as its own, marked them as sent in that one's memory, and removed the segment. A kill of the writer would then have lost what its file lacked.

**Cause.** A spool's file names its segment, and a copy has the name but not the owner's lock.

**Fix.** The segment says where its owner had the file. If a file is still there and is another one, the copy is read without the segment.

**Test.** `TestACopyOfASpoolLeavesTheOriginalsMemoryAlone` in `internal/send/spool`.

**Cost.** None. A copy in another mount namespace that shares the writer's IPC namespace and can't see the original still passes for it.
