# `--delete-older` spared the records of the open period

Status: fixed

**Found by:** a model tester of the storage

**How it showed:** After the retention went from 30 days to 4 s, the records stayed for hours.

**Cause:** A file expires by the period in its name, which was worked out under the old retention. Drafts, too, kept the age limit of the node's start.

**Fix:** A file whose oldest block is overdue is sorted into files of today's periods. If all its blocks are due, it gets a hard link under the period of its newest block instead. Drafts go by the present retention.

**Test:** `TestAShorterRetentionHoldsForTheOpenPeriodToo` in `internal/capture/store`.

**Cost:** After a shortening, what is still retained is copied once.

**What failed on the way:** Nothing.

## With no room for a copy

That fix left a file's older records until its newest were due.

**Fix:** The file gets a second name, of a period that is due, and the index points there for the blocks that are due. They expire with that name. The node then writes over them, and counts them as waste, so that a later copy needs less room. A scan takes no block from a name that is older than the block, or an index that was built from both names would expire the newer ones early.

**Test:** `TestWithNoRoomAFilesOlderRecordsGoBeforeItsNewest` and `TestAnIndexThatIsBuiltFromTwoNamesOfAFileKeepsItsNewerRecords` in `internal/capture/store`.

**Cost:** Such a file is read twice in each period while its records come due.
