# A room with hundreds of changed loads takes minutes

Status: open

**Found by** a model tester of verdicts.

**How it showed.** With 2,000 loads that migrate and no `members` lines, `bisect` ran for over 7 minutes, took 4 GB and ignored SIGTERM. With 500 bad loads it took over 25 s, and the room wasn't swept in 10 minutes. cfadaba does the same.

**Cause.** The time goes in `pass.holdIdle` and `Pass.Finish`.

**Fixed in part.** The pass looks at its context between pairs and keys. Sent SIGTERM after 90 s on one core, the query ended in 0.7 s, where it had still been in `Finish` 15 s later. Earlier signals took up to 3.3 s, since a round's matching isn't interrupted. Each is one run on a shared machine. The time and memory stay.

A listing took cubic time to tell who was apart. Without that, a room with 300 changed loads is swept in 2.6 s, where it took 11.2 s. A query still takes 0.3 s for 100, 2.3 s for 300 and 13 s for 600, mostly in `pass.retire`.

**Test.** `TestFinishJudgesNoFurtherPairOnceItIsInterrupted` in `internal/debug/pass`. None for the cost.
