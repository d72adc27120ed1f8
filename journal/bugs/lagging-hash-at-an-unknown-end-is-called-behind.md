# A lagging hash at the end of a sealed log, or of a file's `--until`, was only `behind`

**Found by** a model that followed an open lead.

**How it showed.** `bisect --hash` agreed, though the replica may have taken the events in the records that are missing, and kept its hash.

**Cause.** Only a silent or unreachable tail counted as missing there.

**Fix.** These two do as well.

**Test.** `TestALaggingHashAtAnUnknownEndIsRefused` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
