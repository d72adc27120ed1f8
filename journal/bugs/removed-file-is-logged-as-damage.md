# A file that the store had removed was logged as damage

**Found by** model testers of the store, in the logs of nodes with sound disks.

**How it showed.** "a block file stays, since some of it can't be read" and "merging failed", while `verify` stayed clean. Nothing was lost.

**Cause.** A merge marks its sources as waste before it deletes them, so reclaiming could list one and then find it gone. The other way round, reclaiming or expiry deleted a file that a merge had chosen. A file that is gone reads as wholly unreadable, and neither asked who had deleted it.

**Fix.** Both ask the shelf whether the store itself has removed the file, which waits for a deletion under way. A merge then goes on with the other files at once. The scrub asks the same way, where it could miss a deletion under way.

**Test.** `TestAFileThatTheStoreHasRemovedMeanwhileIsNoDamage` in `internal/capture/store` gives both warnings without it.
