# A Yjs replica skipped a check that `bisect` asked for

**Found by.** A model tester of hosts.

**How it showed.** A live room agreed, though one replica's check showed a change and the other's last had expired.

**Cause.** No check was written after another, however old.

**Fix.** One that is asked for is always written.

**Test.** "a check is logged whenever it is asked for, …" in the Yjs package. It was written after the fix, and the tester's script showed the bug before it.

**Cost.** One short line for each such question. Why one retained hash gave `agree` and no refusal wasn't traced.
