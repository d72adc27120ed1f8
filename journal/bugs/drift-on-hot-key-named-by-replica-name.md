# Two drifts far apart on a busy key cancel

**Found by.** A model tester of the verdicts.

**How it showed.** Two unrelated drifts 20,000 events apart were taken for one shared drift. The later was named, or the room agreed.

**Cause.** Any two drifts of a key in one stretch counted as shared, and only one shared fault was kept as a last resort.

**Fix.** Two drifts are shared only if neither came plainly after the other, by the logs' cuts. Every shared fault on an unexplained key becomes a split, and the ranking chooses.

**Test.** `TestDriftsFarApartOnABusyKeyDontCancel` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** Reads of cuts for each pair of drifts that is compared.
