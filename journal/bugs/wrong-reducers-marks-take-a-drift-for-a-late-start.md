# A wrong reducer's marks take a drift for a late start

Status: open

**Found by.** The judge of real states, in `a_shared_fault_and_another_on_its_key` 24000017.

**How it showed.** A log with no opening restore drifted on a key before its first use, and harmlessly skipped an origin's first event on that key. Swept under a wrong reducer, the room agreed under the right one. Unswept, the drift is named.

**Cause.** By reading: under the wrong reducer the skip has an effect, so the sweeper takes the log for one that began in a running room. That is stored with the lineages' links, which a query takes whatever its reducer.

**Fix.** None has been tried. To drop such links for a reducer that fails the exam would cost a pass over the whole room, and for a whole state at every query. `--exhaustive` names the drift.

**Test.** `TestOpenBugAWrongReducersMarksMakeNoLogLate` in `internal/lab/truth`.

**Cost.** None.
