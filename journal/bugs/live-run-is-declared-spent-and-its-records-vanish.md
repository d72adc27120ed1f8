# A live run was declared spent, and its later records vanished

**Found by** a model tester of the storage.

**How it showed.** A replica left a long-lived `record` with no `end` line, went on elsewhere by number, and came back after those records had expired. Positions 41-50 were acknowledged, `cat` ended at 40, and `bisect` agreed over a split in them.

**Cause.** An opening named every epoch below the last expired run as spent. Readers dropped those runs and repair skipped them, while nodes went on acknowledging whatever any run sent.

**Fix.** One rule, `protocol.Past.Covers`, now serves readers, repair and the store. A run is spent only if it has closed, at or below the checkpoint that is left of the oldest run. Any other keeps its claim, and is laid into the log as soon as it has a record past that checkpoint.

**Test.** `TestAWriterThatReturnsAfterTheRetentionIsRead` in `internal/capture/node`. The fault simulation has the schedule "writer returns after the retention", which failed 27 of 30 times on the old code.

**Cost.** One claim stays for good for each run that never closes. A node that missed a close may bring such a claim back after the others have forgotten it. A reader that hears only most of the homes gets `unavailable` for a log that has one.

**What failed on the way.** Repair first copied no records of such runs below the checkpoint, but still wanted their floors. A draining node with an old floor then waited for ever (seed 300000085). So did one with a stale claim that the homes had forgotten (seed 304000405), so a node now offers a room again for as long as its homes lack some of it.
