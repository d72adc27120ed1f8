# A hash that recurs moves a page to a later state

Status: fixed

**Found by** `bench week`: seeds 72 (pod names, board 33), 9101 (board 58), 9102 (board 5) and 9103 (boards 29 and 58). Each is one page of about 700. It takes a query that comes after the recurrence, so seed 72 fails only in some runs.

**How it shows.** In two ways.

- Seeds 72 and 9101: a replica applies a vote twice, and pages. A resync undoes the repeat, and the next vote on that card gives the paged hash again. The answer said that the peer only lacks that vote.
- Seeds 9102 and 9103: two replicas of the bad build come to one wrong state by different deletions. Right after the page one resyncs from the other, so the hash's newest place is that restore. The answer named the other's deletion.

**Cause.** A hash that recurs meant its newest place. The answer was true of the two places that it named, but they weren't the page's.

**Rule.** With no `--around`, a page means two places with the same events, then those that the replicas computed, then the newest. Other pairs that lead to other events are in the first lines and in `alert.others`. [Options](../pages.md#a-hash-that-recurs)

**Test.** `TestAPageWhoseHashRecursMeansThePlacesThatAProductCompared`, `TestAPageThatMayMeanOtherPlacesSaysSoFirstAndGivesTheirCommands`
