# `replay` gave wrong hashes for a late log that opens with a check

Status: fixed

**Found by** a model tester of the fixes to exports.

**How it showed.** On a healthy log that began in a running room, every hash differed from `cat`'s.

**Cause.** The fix for [a log whose start is gone](replay-hashes-differ-between-export-and-source.md) took a cut with no holes to show that a log didn't begin late. Before its first event every cut is such.

**Fix.** The cut is asked only if the log's start has expired.

**Test.** `TestReplayGivesCatsHashesOnALateLogThatOpensWithACheck` in `internal/cli`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
