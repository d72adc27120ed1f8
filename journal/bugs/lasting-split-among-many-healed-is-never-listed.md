# Healed splits push a lasting one out of `splits`, and cancel its post

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** After 70 healed splits a room listed only healed ones. The post of the lasting one, which was being retried, was dropped.

**Cause.** A room lists its earliest and its newest 63, healed or not, and the queue of posts was rebuilt from that list.

**Fix.** Splits that last [keep their places](third-lasting-split-in-a-burst-is-never-posted.md). A post stays queued if its split leaves a list that is full.

**Test.** `TestManyHealedSplitsDoNotHideThoseThatLast` in `internal/debug/verdict`, and `TestASplitThatNewerOnesPushOutOfTheListIsStillPosted` in `internal/debug/sweep`.

**Cost.** A room's queue can hold as many posts as its ledger has entries, 4,096. Those that have left the list [were lost if the sweeper stopped](restart-drops-the-posts-that-left-a-full-list.md), and of over 63 incidents between two visits [only the listed ones are posted](burst-of-incidents-is-posted-only-in-part.md).
