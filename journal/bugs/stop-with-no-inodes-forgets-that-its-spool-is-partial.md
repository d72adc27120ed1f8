# A spool that was closed on a disk with no inodes forgot that it was partial

**Found by** a model tester of the recorders.

**How it showed.** `record` was stopped in an outage, with a whole run unread in its pipe, while its disk could make no file. Its successor answered for it, and the split room agreed.

**Cause.** A closed spool's file passes for whole unless a `.partial` file lies beside it. `Close` marked the file as closed first, and let go of the shared memory, which had the only other mark, though that note had failed.

**Fix.** The note comes first, and its folder is synced. If it fails, the file isn't marked as closed, and the shared memory stays. Either of those shows the spool to be partial.

By reading, the same could happen to the oldest of more than 16 partial spools in one folder, whose note was removed though it was unsent. Such a note now stays.

**Cost.** One sync of the folder when a partial spool is closed.

**Tests.** `TestASpoolStaysPartialThoughItsFolderTakesNoNote` and `TestManyUnsentSpoolsAllStayPartial` in `internal/send/spool`.
