# Two recorders that sent one dead spool lost its records

**Found by** a model tester of the hosts' recorders (H1).

**How it showed.** A neighbour and the restarted server both found a killed server's spool. Logs then lacked up to ten
events, or had a broken chain, and now and then `bisect` named a false skip.

**Cause.** The neighbour held the spool's lock, and the server "borrowed" the run so that it would come before its own.
Both opened a run that had no base yet. An earlier server's backlog landed between the two openings, so they were given
different bases. Claims merge to the greater, which hid the first records of the other's copy.

**Fix.** A run has one sender: the holder of the lock. Borrowing is deleted. A recorder that finds a spool held goes ahead
with its own runs, as one on another machine would, and tries the lock for as long as the spool is there.

**Test.** `TestADeadSpoolsRunGetsOneBaseThoughTwoRecordersFindIt`. Without the fix it lost two records in two runs of three.
The two tests of a frozen adopter pass unchanged. `TestAdoptersAtTheSameMomentEachSeeEveryOrphan` demanded borrowing, and became
`TestEachOrphanGoesToOneOfSeveralAdopters`.

**Cost.** While a holder is frozen, the logs of its spool have a gap or an unknown end. They are whole once it wakes or dies.

**What failed on the way.** The first test passed without the fix: a run that begins a log has its base at once, so the log
needs an earlier record. Writing the base to the spool before it is declared was given up. The spool has a word for the
position but none for the chain hash, so a recorder that died in between would leave a run with half a base.
That left [another bug](a-base-that-is-declared-twice-hides-a-record.md).
