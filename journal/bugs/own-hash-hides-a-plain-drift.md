# `own_hash` hides a plain drift

**Found by.** A model tester of the verdicts.

**How it showed.** A drift of a recorded key lost its key and replica, and the report said that some state isn't recorded.

**Cause.** The own hashes parted before any record showed the key, so that finding ranked first.

**Fix.** A difference of own hashes is part of a keyed drift whose span covers it (`verdict/causes_own_hashes.go`).

**Test.** `TestOwnHashesDontHideTheKeyThatDrifted` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
