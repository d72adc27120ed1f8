# A repeat keeps expired payloads on disk

**Open.** Found by a model tester of [the renewals](repeat-expires-by-its-first-arrival.md), which caused it.

**How it shows.** A host gives a log's last record again in each retention. The earlier records of its block expire, and no reader gets them, but their bytes stay in the nodes' files.

**Cause.** Expiry postpones a block by copying it whole.

**Why it stays.** No fix was built: expiry would have to cut and encode blocks anew. The renewals stay, since the bug that they end lost acknowledged records.

**Test.** `TestARepeatKeepsNothingOfTheRecordsBeforeIt`.
