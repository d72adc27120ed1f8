# A cold key's drift was said to last on a side that was only guessed

Status: fixed

**Found by:** the campaign of generated rooms, seed 130000764

**How it showed:** Two replicas opened with one hash, and first found different values in a key. The one that had drifted left the room. The report rightly named no replica, but gave `healed` as false.

**Cause:** With no hash and no vote to choose, `coldDrift` puts the drift on one side by the replicas' names. The proof that the wrong side stays in use took that for a fact.

**Fix:** That proof doesn't hold for a guessed side. If only one side stays, `healed` isn't false.

**Test:** `TestAColdDriftThatConvictsNobodyNeedsBothSidesToLast` in `internal/debug/verdict`.
