# A power cut turned automatic positions into given ones

Status: fixed

**Found by** a model, by reading.

**How it showed.** A power cut kept a log's 20 entries, and its head as it was before the first of them. The next recorder sent them as positions 1 to 20, met a conflict, and dropped them all.

**Cause.** Only the head said that the numbers count the run's records, and that is decided by the first record.

**Fix.** Each entry says so too, in a spare bit. Earlier releases ignore it, and their spools lack it.

**Test.** `TestEntriesThatOutliveTheirHeadKeepTheirPlace` in `recorder`.

**Cost.** None.
