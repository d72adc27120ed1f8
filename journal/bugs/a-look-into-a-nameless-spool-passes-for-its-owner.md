# Another process's look into a spool with no file passed for its owner

Status: fixed

**Found by** `TestRollingUpgrade`, on 32 cores with a load of 200.

**How it showed.** A recorder was killed with 20 records before it had made its file. Its successor, of cfadaba, didn't send them, and numbered its own ten from 1. The segment was still there afterwards, marked as nameless.

**Cause.** Any attachment to the segment counted as a living owner, but every recorder that starts attaches each nameless segment to read its label. The half second of patience began before the segments were listed, which took seconds, so one stale count decided. That this befell the failed run is inferred; the test below shows that it can.

**Fix.** A nameless segment whose creator is gone has no owner, and the patience is for each segment. Skipping other folders' segments by their keys was dropped: those of 34e9928 have no folder in theirs.

**Test.** `TestANamelessOrphanIsFoundWhileAnotherProcessLooksIntoIt` in `internal/send/spool`. cfadaba keeps the fault, so `TestRollingUpgrade` waits for the file of the spool that it leaves to cfadaba.

**Cost.** None. If the creator's pid can't be seen or is in use again, looks that last the whole half second still leave the spool to a later recorder. The rule needs a kernel that translates the creator's pid between PID namespaces.
