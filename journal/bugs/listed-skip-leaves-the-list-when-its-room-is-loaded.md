# A listed skip left the list when its room was loaded

**Found by** a model tester under load (A33).

**How it showed.** For 10 s `splits` had nothing.

**Cause.** A closed log's hole was forgotten, and got a new grace.

**Fix.** On a cluster a hole at a close is now aged and kept like any other.

**Test.** `TestAListedSkipStaysWhenItsLogOpensAgainUnderANewSweeper`

**Cost.** None.
