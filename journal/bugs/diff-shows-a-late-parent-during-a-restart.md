# `diff` showed a late parent during a restart

**Found by** a model tester of the verdicts.

**How it showed.** A healthy replica closed its log for a restart while a parent was a second late. `diff` exited 1 and printed that event's key, where `bisect` waited and agreed.

**Cause.** `diff` gives a hole its grace only in a log with a writer. And a difference stood whatever was missing, so nothing asked whether the replica had gone on.

**Fix.** If a log has no writer and ends in a young hole, and the other lists it as a member and has run on, `diff` leaves the hole's events out of the cut. If no key then differs it refuses as `unflushed`. A verdict goes by the same rule.

The same showed once the replica was back, since only holes that its last life had opened got a grace. One that a running log has loaded now counts from that load.

**Tried.** To ask for all that "no key differs" needs did nothing, since that measure fills a cut's holes. To drop all differences hid a misapplied event on another key, as a model tester showed (`TestAnotherKeyStillDiffersBesideThatHole`).

**Cost.** `diff` doesn't wait for the replica to return. Just after a load with an old hole it waits up to 10 s.

**Test.** `TestNoDifferenceRestsOnAYoungHoleOfAMemberThatIsBetweenServers` and `TestAHoleThatARestartHasJustLoadedGetsItsGrace` in `internal/debug/ask` failed without the fix. The script passes.
