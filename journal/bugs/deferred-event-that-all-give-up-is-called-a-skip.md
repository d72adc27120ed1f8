# A deferred event that nobody tried again got a healthy replica blamed for a skip

**Found by** a model tester of the packages.

**How it showed.** Both servers deferred an overdraft. One next got a deposit, and the other a descendant. They ended equal.

**Cause.** A deferred attempt was void once its key was touched, but recorded if a descendant came first. So only one log had it.

**Fix.** A deferred attempt is never recorded. A hole that all logs have is no split, and one that only one has is a true skip. The provenance's list of deferred ids is gone.

**Test.** "a deferred event that nobody tries again is no skip", which failed without the fix.

**Cost.** An event that is deferred and given up stays a hole in the cut, and a snapshot with over 1,000 holes loads with a gap. That was already so where its key was touched first. A replica that wrongly defers a room's last event is behind, and not split.

**Not chosen.** A gap where a descendant follows a void attempt refuses the room each time. A record with no keys would be replayed on later values, and `compare` would say that it differs.
