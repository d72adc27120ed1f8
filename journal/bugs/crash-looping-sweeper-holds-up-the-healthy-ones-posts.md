# A crashing sweeper held up the healthy one's posts

**Found by** a model tester of questions and alerts (A15).

**How it showed.** A third of the splits were unposted after a minute.

**Cause.** Each life took rooms, and each takeover began their wait again.

**Fix.** Once a sweeper has died under 30 s old, others that young get no rooms which an older one can sweep. Serving the wait only once was tried first, and left 8 of 100 unposted: the healthy sweeper's lightest partitions lose to nearly every new name.

**Test.** `TestASweeperThatKeepsCrashingHoldsUpNoPost`

**Cost.** After such a death, a sound newcomer idles for 30 s.
