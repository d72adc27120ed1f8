# A replica that keeps losing keys hangs `bisect`

Status: fixed

**Found by.** A model tester of the verdicts.

**How it showed.** A replica lost each value after writing it, and logged a `check` with only a hash every 20 events. A room of 400 events took 10 s, and one of 2,000 got no answer in a minute.

**Cause.** Each drift that an event showed was tried in 2,048 combinations, built afresh, against every check that was still unexplained. Each check that was explained sent the pass back.

**Fix.** The sums are made once for each drift, and held only against the checks since its key's last use. A round goes back once for all the checks that it explains.

**Test.** `TestAReplicaThatKeepsLosingKeysIsNamed` in `internal/debug/verdict`, which fails without the fix. Its room now takes about 2 s of CPU for 8,000 events, and 14 s for 64,000.

**Cost.** None. A few cheap steps for each drift still go through all the unexplained checks.

**What failed on the way.** Which drifts make up a check's hash is a subset sum, so no search of it is complete. Past the last 12 only all together are tried, and the check stays a drift with no key, at the same rank.
