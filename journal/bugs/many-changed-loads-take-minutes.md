# A room with hundreds of changed loads takes minutes

Status: open

**Found by** a model tester of verdicts.

**How it showed.** With 2,000 loads that migrate and no `members` lines, `bisect` ran for over 7 minutes, took 4 GB and ignored SIGTERM. With 500 bad loads it took over 25 s, and the room wasn't swept in 10 minutes. cfadaba does the same.

**Cause.** The time goes in `pass.holdIdle` and `Pass.Finish`, which doesn't look at its context.

**Test.** None.
