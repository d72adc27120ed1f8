# An old server's checks kept a log from expiring

**Found by** two model testers of the recorders' fixes. After a move with no close, the new run's records outlived six retentions.

**Cause.** A check no longer made its run a second writer, so each was a new late tail.

**Fix.** Once the recorder knows of the later run it leaves such checks out, as `Log.Watch` already did.

**Test.** `TestAnOldServersChecksEndOnceItKnowsOfTheMove`.

**Cost.** Such a check is never acknowledged, and a snapshot there has no `from`.
