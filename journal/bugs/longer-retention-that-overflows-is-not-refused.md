# A longer retention that overflows the disks wasn't refused

**Found by** a model tester of the operator's tools (Q8).

**How it showed.** `admin set --retention` took a time that the disks couldn't hold, with no word. Capture would stop once they were full.

**Cause.** The check for an overflow looked only at fewer nodes or more copies.

**Fix.** A node's status gives its inflow, and the same check adds that for the extra time.

**Test.** `TestAMoveThatWouldOverflowADiskIsRefused` in `internal/cluster/membership`, and `TestTheInflowIsKnownAfterAShortRetention` in `internal/capture/store`. The tester's script was not at hand.

**Cost.** Such a change takes `--overflow`. A node says nothing until it has had traffic for an hour or a retention.
