# `admin set` shortened the retention with no `--delete-older`

**Found by:** a model tester of the operator's tools

**How it showed:** One admin's `set` waited for a node while another raised the retention. The first then put its own, shorter one in force.

**Cause:** The check was made once, at the command's start.

**Fix:** The edit itself checks, against the map that it changes. The step of `--copies` is worked out in its edit too.

**Test:** `TestASetThatWaitedDoesNotShortenARetentionThatWasRaisedMeanwhile` in `internal/cluster/launch`.

**Cost:** None.

**What failed on the way:** Nothing.
