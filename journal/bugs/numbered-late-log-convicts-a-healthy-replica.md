# A late log that begins at `"pos":1` convicts a healthy replica

**Status: fixed.** Found by a model that read the tests against the contract.

**How it showed.** A replica had one event before its log began, and the log has numbered positions and no opening restore. If that event came ahead of its parent, the replica was named for skipping it. If no log ever mentions it, its value was named as a drift.

**Cause.** A real skip or drift leaves the very same records, and `"pos":1` was taken as the writer's word that nothing came before. The first remedy was only a warning in the report, `assumes_start`.

**Fix.** A numbered start is doubted like any other, and the warning is gone. Both splits are refused as `earlier`, with a suspect, unless a record rules the earlier event out:

| Split | What rules it out |
| --- | --- |
| A skip | A value or a hash that lacks the event, a restore, or an ancestor that the log applied over 10 seconds after it began |
| A drift from the empty state | A hash that fits an empty start, or the cut of the log's first check or of a snapshot that is traced to it |

A first try refused every such drift. But a cut lists all that a state has applied, so it names any earlier event, and five tests kept their answers by that. The try also set off [a loop in the sweeper](sweeper-begins-a-small-room-again-for-ever.md).

**Tests.** `TestAFirstPositionThatIsGivenByNumberRulesOutNoEarlierEvent` shows that the two pasts leave the same records, and demands the refusal. `TestTwinsOfALogThatBeginsAtPositionOne` holds the judge to the same twins.

**Cost.** A real skip in a log's first seconds, or a key that first appears by a drift, is only a suspect in a log with no opening restore and no such record. A log that opens with a restore loses nothing.
