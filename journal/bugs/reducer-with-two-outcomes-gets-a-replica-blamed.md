# A reducer that went by a map's order got a healthy replica blamed

**Found by.** A model tester, who tried the product as an adopter would.

**How it showed.** One history got five answers from run to run: a blamed replica, a dispute, the refusal `reducer` and two errors.

**Cause.** A few replays were taken for all.

**Fix.** [A culprit is replayed 64 times](../a-reducer-with-two-outcomes.md), and two outcomes are the finding.

**Test.** `internal/debug/verdict/collect_varying_test.go`. It fails if a culprit is replayed only once. `two-outcomes.txtar` failed while all replays went to one copy of a command.
