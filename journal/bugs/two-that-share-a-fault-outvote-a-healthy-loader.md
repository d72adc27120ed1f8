# Two replicas that share a fault outvote a healthy one whose log opens later

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** Two replicas misapplied an event alike. The third got it right, and its log opened afterwards with a restore that had no `from`. It was named for a `drift`. In another room the swept query named a loader, and the unswept one named no replica.

**Cause.** A guessed source counted as sound if it had no split, and replicas that are wrong alike have none. Nor did it count that the source differed from a third replica since before its records. And a query that made haste missed differences of the source that bear on the vote.

**Fix.** Before a loader is outvoted, its guessed source is replayed. A fault there on the drift's keys leaves the drift with no replica, and so does such a difference. A query with such a drift in range makes no haste.

**Test.** `TestTwoThatShareAFaultOutvoteNoLoader` in `internal/debug/verdict`, and `many_faults/485` and `a_fault_in_a_whole_state/3030` of `TestPinnedLateCaptures` in `internal/lab/truth`.

**Cost.** To name an outvoted loader replays its source's lineage, as far as the sweeper hasn't, and goes over the unswept tail twice.

**What failed on the way.** Nothing.
