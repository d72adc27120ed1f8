# A live pair agreed while the source of a resync was unsent

**Found by.** A model tester, on real processes.

**How it showed.** Replica y resynced, with no `from`, from records that z had yet to send. `bisect ROOM x y` agreed, and named a split once they came.

**Cause.** Only a `from` tied a restore to a log that the question didn't name.

**Fix.** For a snapshot with no source, each unnamed log that ends short of its cut is flushed if live, refuses if silent, and has the roll called if closed.

**Test.** `TestALivePairDoesNotAgreeWhileAResyncsSourceIsUnsent`.

**Cost.** Those refusals. A sealed log or a gap [was fixed later](named-pair-agrees-over-a-lost-source.md).
