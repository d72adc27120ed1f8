# A time inside an unheard stay got the old state

**Found by.** A model tester of every promise.

**How it showed.** For a time at which the replica ran on a cut-off server, `state --at` printed the old value, and `cat` nothing, with exit 0.

**Cause.** The next run's first record passed for proof that the range had ended.

**Fix.** A pause that a silent recorder may have filled is missing from a range that ends in it.

**Test.** The last part of `TestNoStateIsReadAcrossARunThatMayBeUnheard`, which fails without the fix.

**Cost.** Such a time is refused in any room while a recorder is silent.
