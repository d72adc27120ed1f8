# A hash that recurs moves a page to a later state

Status: open

**Found by** `bench week`: seed 72 with pod names (board 33), and seed 9101 with stable names (board 58). Each is one page of about 700, and fails its run. It takes a query that comes after the recurrence, so it depends on timing.

**How it shows.** A replica applies a vote twice, and pages. A resync undoes the repeat, and the next vote on that card gives the paged hash again. `bisect --hash` takes the newest place, and says that the peer only lacks that vote. On seed 72 `--around` the page's time names the duplicate.

**Cause.** That is the documented meaning of a hash that recurs. The answer is true of the two places that it names, but they aren't the page's.

**Probably the same.** Seeds 9102 (board 5) and 9103 (boards 29 and 58) fail in both weeks, and on cfadaba too. In the last, two replicas delete one card at once, and the bad build leaves its comment behind by whichever deletion comes first. The hash's newest place is a resync from the other wrong replica, so the answer names that one's deletion. Board 29 also has two deletions of one card, and board 5 wasn't read.

**Options, neither tried.** With no `--around`, prefer the newest two places that have the same events, since those are what a product compares. That changes a documented rule. Or have the benchmark give the page's time, which leaves the trap for on-call.

**Test.** None but the benchmark.
