# A second drift at the edge of retention goes unnamed

Status: fixed

**Found by.** The judge of real states, in `one_bug_many_times` 12000089.

**How it showed.** A key differed where retention begins, and drifted again between two retained records of the same stretch. A later split was named as the earliest.

**Cause.** Any drift on a key that began unequal after a blind start was taken for that older difference. The exception for a fault that came after all that the other side has lost applied only in a stretch that holds a lost event.

**Fix.** The exception applies there too.

**Test.** `TestADriftBetweenTwoRetainedRecordsIsNamedThoughItsKeyBeganUnequal` in `internal/lab/truth`.

**Cost.** None.
