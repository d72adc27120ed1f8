# A skip goes unnamed where all logs lack some origin's first event

Status: fixed; the rest has twins

**Found by.** A long run of the project's own test, and a second reading of the change that silenced it.

**How it showed.** `TestRankingWithNoOrderlyReplica -rooms 500` failed 6 of 10,000 rooms on 34e9928, and 53 on 9d1693f: 23 named a later skip than the earliest, 15 agreed despite a skip, 14 were refused as `earlier`, and one named no lasting split.

**Cause.** In all of them the replicas skip one event alike, so no log holds it, and the logs pass for ones that began in a running room. An event that such a log lacks was then taken to be older than its records unless a direct parent was among them. So of a run of skipped events only the first counted.

**Fix.** An event is older only if none of its ancestors, however far back, is one that the log got or skipped after it began (`noteStale` in `pass/holes.go`). That mends 23 of the 53.

In the other 30 the skipped event has no such ancestor, and the contract forbids naming it. Two pasts leave those records. In one, both replicas skip u, and b also skips its child s. In the other, which is healthy, both had u before capture began, and b had s. The judge of real states demanded the skip, and was wrong to. It now works out for itself which skips have such a twin (`lab/truth/late.go`), and judges the rest of each room as before. No room is left out, and all 10,000 pass.

Writing the twins down showed a false culprit: b was named for the skip if it knew of u only through another log's record of s. Such ancestors now count too.

**Test.** Seeds 240, 389, 3182, 3672 and 8316, pinned in `TestRankingWithNoOrderlyReplica`, and `TestTwinsOfACaptureThatBeganLate`, in `internal/lab/truth`.

**Cost.** If every replica loses an origin's first event, the skip of an event that follows only that one isn't named. If the difference lasts on a key that both logs give, the room is refused as `earlier`.

**What failed on the way.** Counting an ancestor that comes late as one of the log's own blamed a healthy log, to which it came as a repeat. It counts only if it changes something.
