# Loading a rebuilt state paged, though its label was expected at `*`

**Found by** a model tester of the steps for mending a room, in 4 of about 200 boards.

**Cause.** The load's source was a guess, so every key in which the replicas differed was taken off its drift. With no values to explain, no rule was found.

**Fix.** Such a drift is expected if a rule covers the whole of each key that it may have changed.

**Test.** `TestAMendIsExpectedBesideAnExpectedSplit`.

**Cost.** None known.
