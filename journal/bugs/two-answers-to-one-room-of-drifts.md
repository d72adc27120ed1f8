# Three rooms with drifts each got two answers

Status: fixed

**Found by:** the campaign of generated rooms, seeds 130000157, 130000188 and 130000321

**How it showed:**

1. Three replicas drifted alike, and one log opened later with a restore. The full pass refused as `earlier`, and one by short cuts named the drift.
2. Events with no effect changed which of two concurrent drifts was named.
3. Beside a merged snapshot, the full pass named the loader of a bad one at one length of round, and no replica at another.

**Cause:**

1. Beside a blind start the last hashes are compared with every known drift counted in, and that sum depended on where the rounds fell. On whole logs the judge forgets a key after an event that one side has lost, and two equal first uses then stand for it, which hides a drift between. In rounds the pass held one side's value, since a third lineage differed there, and the drift was counted.
2. The search for the earliest began at a difference of own hashes, which stands for its drift. Its place is where two logs first share a cut, and any event can move that.
3. The judge places a difference with no cause by its side 0. That was the lane which began first, and so depended on the rounds.

**Fix:**

1. Beside a blind side, a value that only one side holds gives way to equal first uses (`carries` in `judge/value.go`). So this room is always refused, which is a miss.
2. Such differences come last in the search's order.
3. [Lanes keep the order of the forest](../short-cuts.md#the-order-of-lanes).

**Test:** `same_answer_test.go` in `internal/lab/truth`, and `testdata/lanes.txt` in `internal/debug/pass`.
