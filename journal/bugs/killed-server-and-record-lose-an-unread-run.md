# A Node server that was killed with its `record` lost an unread run

**Found by.** The model that fixed [a wider bug](crashed-node-server-loses-a-reload-and-the-room-agrees.md).

**How it showed.** A server loaded a closed room, and was killed with `record`, which had yet to read that. The room agreed once a server had run on the same spool.

**Cause.** The opening was only in the pipe, and the socket that told of it died with the two.

**Fix.** A file in shared memory takes the socket's place. The host writes its last opening's line there, and `record` its last line read. An adopter that finds the first ahead doesn't answer for that recorder.

**Test.** "…of a server that is unread" in the Node package's `killed.test.ts`, which was marked as failing.

**Cost.** One small write for each opening and each read. A host that may not write the file leaves its recorder silent when it alone is killed, and still has this bug. So has a plain pipe's writer that doesn't send unacknowledged lines again.
