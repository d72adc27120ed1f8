# A second fault on its key takes a lasting drift off the list

**Open. Found by** a model tester of the sweeper.

**How it shows.** `c` misapplies an event on `y`. `a` drifts on `x`, which a check shows, and `splits` lists both. Then `a` misapplies an event on `x`. That gets a row, and the drift's row goes, though `bisect` names the drift as `lasting` once `c` is resynced. If both of `a`'s faults arrive together, the drift is never posted. Without `c`'s fault it keeps its row.

**Cause.** It was read, and not confirmed. `listing.listSplits` takes the room's earliest split, and the first that each incident holds. Both of `a`'s faults leave the same key different, so they are one incident, and the check's drift seems to join that after the later event.

**What would fix it.** Take each incident's earliest split by the ranking. That wasn't tried.

**What to do.** The later fault still pages for that replica and key. Run `bisect` on it and a sound replica.

**Test.** `TestOpenBugASecondFaultOnItsKeyLeavesALastingDriftListed` in `internal/debug/verdict`, expected to fail.
