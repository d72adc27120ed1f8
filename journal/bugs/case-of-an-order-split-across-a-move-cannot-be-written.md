# No case could be written for an `order` split across a move

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** `bisect --case` exited 2 if a replica had moved between the two events.

**Cause.** A case kept only the logs of the report's parties, and not the one that held the other event.

**Fix.** It also keeps the records that the proof names.

**Test.** `TestACaseHoldsAnOrderSplitAcrossAMove` in `internal/cli`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
