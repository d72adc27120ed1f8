# A drift just before the other log begins gives `agree`

**Found by.** A model tester, from a limit that the docs stated.

**How it showed.** A key drifted on one replica, the other's log then opened with a right snapshot, and `bisect` agreed or blamed the healthy one.

**Cause.** The search for a snapshot's source compared it with the source's running hash, which misses a drift.

**Fix.** Where nothing watched the source, `infer` in `lineage/link.go` compares real states.

**Test.** `TestADriftBeforeThePeersFirstRecordIsNoAgreement` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
