# A check that `record` turned down came again every second or two

**Found by.** A model tester, as a lead.

**How it showed.** 150 checks, gaps and errors in five minutes.

**Cause.** Each gap is followed by a check, and only failures in the package made that wait longer.

**Fix.** The wait doubles with each line that `record` turns down.

**Test.** "checks that record turns down come ever more seldom", which failed without the fix.

**Cost.** After many bad lines, the check that follows a gap can take minutes.
