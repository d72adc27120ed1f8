# Records that expired beside a hole were reported as damage

**Found by** a model tester that checked clients' histories.

**How it showed.** A spare held bits of a log until they passed the retention. It logged damaged blocks, and `status` and `verify` exited 3 on sound disks.

**Cause.** Records with no checkpoint to cut them at are marked unreadable when their file goes, so that an open log can't read as shorter. That mark was the same as for rot.

**Fix.** The run also notes how far that went for its age. Reports and the log leave it out, and repair still looks for a floor.

**Test.** `TestRecordsThatExpireBesideAHoleAreNoDamage` in `internal/capture/node`.

**Cost.** One optional item in the index.
