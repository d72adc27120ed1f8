# A stray write is put down to another replica's later drift

Status: fixed

**Found by.** A model tester's random rooms, in 1 of 20,000.

**How it showed.** One replica's event wrote to a key that it shouldn't have touched. Later that key drifted on the other replica. The report named the drift as the earliest split.

**Cause.** An event that leaves a key alone is excused if that key is next found changed. That was asked of both sides' records, also where the wrong record lists the key and the reducer contradicts it.

**Fix.** Only a key that the wrong record leaves out can excuse a `misapplied` event.

**Test.** `TestAStrayWriteIsNotExcusedByTheOtherSidesDrift` in `internal/debug/verdict`, which fails without the fix.

**Cost.** None.
