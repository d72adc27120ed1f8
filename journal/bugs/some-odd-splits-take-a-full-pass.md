# Some odd splits still make a page read far back

Status: open

**Found by** a model's matrix of faults and forms of question.

**How it showed.** A check's hash showed a drift in a key that no event touched, and a resync healed it. Each later question about the whole room then passed over all that had come since, and past about 100,000 events over the whole history, until a record expired. A changed snapshot with no `from` does the same, also to a page. If no log leads to it, each lineage is read from its root too: 650,000 records in a room of 160,000 events.

**Cause.** Such a split comes from sums over a lineage, and what the judge makes of a lane that ends depends on how far the others have been read. So marks from after it [don't stand](../short-cuts.md). The reading from the root is `judge.earlyDrifts`.

**Fix.** In part: [a query goes back only to a mark before the split](../bounding-a-page.md), and two hashes or `--live` need no second pass unless a start is odd. To end it, the sweeper would have to store when such a split can no longer change, and each lane its drifts so far. Nothing is lost, and no answer is wrong.

**Test.** `TestOpenBugAnOldSplitThatOnlyAHashShowedCostsALaterPageNothing` in `internal/lab/pagecost`.
