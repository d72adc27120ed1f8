# `--delete-older` spared the records of the open period

Status: fixed, with a residue

**Found by:** a model tester of the storage

**How it showed:** After the retention went from 30 days to 4 s, the records stayed for hours.

**Cause:** A file expires by the period in its name, which was worked out under the old retention. Drafts, too, kept the age limit of the node's start.

**Fix:** A file whose oldest block is overdue is sorted into files of today's periods. If all its blocks are due, or there is no room for a copy, it gets a hard link under the period of its newest block instead. Drafts go by the present retention.

**Test:** `TestAShorterRetentionHoldsForTheOpenPeriodToo` in `internal/capture/store`.

**Cost:** After a shortening, what is still retained is copied once. With no room for that, a file's older records stay until its newest are due.

**What failed on the way:** Nothing.

**Residue:** On a disk with no room to copy a block file, a shorter retention deletes that file's older records only when its newest are due. It is shown by `TestOpenBugWithNoRoomAFilesOlderRecordsWaitForItsNewest` in `internal/capture/store`.
