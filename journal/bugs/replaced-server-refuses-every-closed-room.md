# A server that died half cut off made refusals slow

**Found by.** A model tester, on real processes.

**How it showed.** Closed rooms were refused until a seal, and a live one with a member that had closed only after 10 s. A kill just after a cut from one node refuses likewise.

**Cause.** The refusals are right: nothing proves that the server held no run. The wait was for any listed member with no writer, however long ago it had left.

**Fix.** A member isn't waited for once its peers have run for 10 s without it. `status` lists the recorder. The two testers' scripts want an answer, and so still fail.

**Test.** `TestNoRefusalWaitsForAMemberThatLeftLongAgo`. The script's slow refusal fell from 10.1 s to 0.1.

**Cost.** A member that comes back after a long absence gets its room refused while it loads.
