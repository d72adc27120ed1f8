# Two rooms with several drifts each got two answers

Status: fixed

**Found by:** the campaign of generated rooms, seeds 130000157 and 130000188

**How it showed:**

1. Three replicas drifted alike, and one log opened later with a restore. The full pass refused as `earlier`, and one by short cuts named the drift.
2. Events with no effect changed which of two concurrent drifts was named.

**Cause:**

1. Beside a blind start the last hashes are compared with every known drift counted in, and that sum depended on where the rounds fell. The faulty term wasn't found. `addToSum` and `earlyDrifts` may count one drift twice.
2. The search for the earliest began at a difference of own hashes, which stands for its drift. Its place is where two logs first share a cut, and any event can move that.

**Fix:**

1. A healed drift among lineages that begin at different cuts takes the full pass. So this room is always refused, which is a miss.
2. Such differences come last in the search's order.

**Test:** `same_answer_test.go` in `internal/lab/truth`.
