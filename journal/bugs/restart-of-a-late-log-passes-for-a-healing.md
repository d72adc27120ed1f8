# A restart of a late log passes for a healing

Status: fixed

**Found by.** A long run of the project's own `TestLateCaptures`.

**How it showed.** A replica with no opening restore applied an event twice, and later restarted from a snapshot with no `from`. The `duplicate` was named, but as healed, though no record gave its key again.

**Cause.** Such a log has no known state hash, so the restore isn't tied to it. The wrong lineage then counts as abandoned, and the new one begins blind.

**Fix.** A snapshot of unknown source that may have been taken at the wrong side's last record heals only what is seen to have healed (`unmended` in `verdict/lacked.go`). The split lasts if the new lineage lists a damaged key as the old one left it, or never gives it while no hashes can be compared.

**Test.** `TestARestartOfALateLogMendsNothing` in `internal/debug/verdict`, and `TestARestartOfALateLogHealsNothing` in `internal/lab/truth`.

**Cost.** A resync that gives only a hash and no `from`, at the very cut where a late log stood, leaves the same records. Its split is reported as not healed until a record gives the key, or the other side logs a check.

**What failed on the way.** Taking the restore for a restart was not tried: a resync would then be named as a drift once its key is next used. The first form of the fix also kept the split of a late log that had stated its hash, though a resync then shows: `TestAResyncOfALateLogThatHadStatedItsHashHeals`.
