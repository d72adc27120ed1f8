# A repeat kept expired payloads on disk

**Found by** a model tester of [the renewals](repeat-expires-by-its-first-arrival.md), which caused it.

**How it showed.** A host gave a log's last record again in each retention. The earlier records of its block expired, and no reader got them, but their bytes stayed in the nodes' files.

**Cause.** Expiry postponed a block by copying it whole.

**Fix.** It makes a new block of the retained records alone, with the merger's code, which decodes that again and verifies its chains. A block that can't be cut is logged and copied whole.

**What failed.** The first draft lost a record. The second broke the merger's rule that no entry is ever cut. A reader that had looked up the old entry, and came to its file after that was deleted, found no entry with all of those positions, and so got none of the retained records in that call. It now asks only for those that haven't expired.

**Tests.** `TestARepeatKeepsNothingOfTheRecordsBeforeIt`; `TestPostponedBlocksKeepAllThatIsRetainedAndNothingElse`, with random blocks, renewals and power cuts; `TestAReaderFollowsAnEntryThatExpiryHasCut`, which failed on the second draft.

**Cost.** A postponed block is encoded again, within expiry's tenth of a core.
