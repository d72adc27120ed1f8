# `bisect --until TIME` agreed on a range that had wholly expired

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** With the time before retention it said `agree`, though the replicas split in that range. A second tester met it under random load.

**Cause.** A log whose part of the range had expired was left out, and the check that replicas were compared passed when none was.

**Fix.** Such a log's expired range is missing, and a verdict with nothing compared is refused.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "a range that has expired". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** At first that took an `--until`, and a third tester saw a room whose closed logs had all expired still agree. It is refused too ("a room that has expired").
