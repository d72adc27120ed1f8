# A wrong reducer's marks take a drift for a late start

Status: fixed, with a residue

**Found by.** The judge of real states, in `a_shared_fault_and_another_on_its_key` 24000017.

**How it showed.** A log with no opening restore drifted on a key before its first use, and harmlessly skipped an origin's first event on that key. Swept under a wrong reducer, the room agreed under the right one. Unswept, the drift is named.

**Cause.** By reading: under the wrong reducer the skip has an effect, so the sweeper takes the log for one that began in a running room. That is stored with the lineages' links, which a query takes whatever its reducer.

**Fix.** [A skipped child of one of the log's own records is no sign of a late start](sweepers-guess-of-a-late-start-hides-a-drift.md).

**Test.** `TestAWrongReducersMarksMakeNoLogLate` in `internal/lab/truth`.

**Residue.** By reading, a skipped event with no such parent could still do it. No room is known to. To drop such links for a reducer that fails the exam would cost a pass over the whole room.
