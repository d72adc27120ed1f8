# A spool whose headers never reached the disk was never sent

Status: fixed

**Found by** a model, by reading.

**How it showed.** After a power cut a spool had whole logs, and zeros for both headers. Every later recorder called it "not a spool", and its records and its file stayed.

**Cause.** Only the headers said which cluster the spool was for, and nothing is synced.

**Fix.** Four bytes of the token in the file's name are the header's checksum. A file with two blank headers goes by that, so it is sent to its own cluster and to no other. Headers that are damaged, or can't be read, are refused as before, and so is a blank file of an earlier release.

**Test.** `TestASpoolWhoseHeadersNeverReachedTheDiskIsSent` in `recorder`, and `TestBlankHeadersLeaveASpoolToItsOwnDestination` in `internal/send/spool`.

**Cost.** None.

**What failed on the way.** On paper, syncing the header first: the file would then lag by an fsync just when a server starts.
