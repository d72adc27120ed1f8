# A run that lost both its heads in the spool left no gap before the next

Status: fixed

**Found by** a model tester of the fixes to the nodes.

**How it showed.** With the nodes out of reach, a server with automatic positions opened and closed one log twice. The blocks with both heads of the first run were then zeroed, as if a power cut had kept them from the disk. The second run was joined on to what the nodes had, and a healthy replica was named for `skipped`.

**Cause.** A queue with no head passes for one that was sent and removed, and nothing in the next said that another came before it.

**Fix.** A run's label names the tag of the log's last run with automatic positions, until that one has finished. A recorder that finds such a label, and no such run, first opens an empty, unclosed one under that tag. If the nodes have that run, nothing changes. Otherwise the log has a gap there, until it is sealed.

**Test.** `TestARunThatAPowerCutHasLostLeavesAGapBeforeTheNext` in `recorder`.

**Cost.** A label may end with one more number, which earlier releases ignore.

**What failed on the way.** Its first form [made false gaps](stand-in-run-leaves-a-false-gap.md).
