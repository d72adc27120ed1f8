# A second fault on its key took a lasting drift off the list

**Found by** a model tester of the sweeper.

**How it showed.** `c` misapplies an event on `y`. `a` drifts on `x`, which a check shows, and `splits` lists both. Then `a` misapplies an event on `x`. That got a row, and the drift's row went. If both of `a`'s faults arrived together, the drift was never posted.

**Cause.** A listing has the room's earliest split, and the first of each incident. Both of `a`'s faults leave the same key different, so they are one incident. Within a stretch the judge gives events' faults first, and drifts and repeats after them, so the incident's first wasn't its earliest.

**Fix.** The listing adds an incident's oldest drift or repeat, if fewer events precede it than its first split. That reads no record, as the full ranking would at each listing.

**Test.** `TestASecondFaultOnItsKeyLeavesALastingDriftListed`.

**Cost.** Such an incident has two rows.
