# One whole hash beside an expired log got `agree`

**Found by** a model tester of the Yjs package.

**Cause.** A live log with no record left counted as compared, since its cut was the other's.

**Fix.** The other's hash is held against that log's last checkpoint. A difference is refused as `expired`.

**Test.** `TestOneWholeHashIsHeldAgainstALogThatHasWhollyExpired`, seen to fail without the fix.

**Cost.** A log that never had a restore or a check has no such hash, so its room is refused until it logs one.
