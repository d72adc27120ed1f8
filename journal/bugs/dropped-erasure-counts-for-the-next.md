# A dropped erasure counted for the next

**Found by** a model that read the fixes.

**How it showed.** In a test, a node had purged for an erasure that a later map dropped. It then called the next one done while it still held that room.

**Cause.** It compared the numbers of tombstones.

**Fix.** It compares the tombstones.

**Test.** `TestAnErasureThatWasDroppedDoesNotCountForTheNext`, which failed without the fix.

**Cost.** None.
