# A plain culprit on a large key took minutes

**Found by** a model tester of [the fix that caused it](rare-order-of-fields-blames-a-healthy-replica.md).

**How it showed.** Six events on a key of 500 kB took 77 s, against 7 s.

**Cause.** Every misapplied culprit of a reducer command was tried in 720 orders of fields.

**Fix.** That was undone, since this is plain use and the older bug is rare.

**Test.** None: the code is as it was before.
