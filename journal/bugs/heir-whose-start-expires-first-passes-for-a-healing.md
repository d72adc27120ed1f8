# An heir whose start expires before its source passes for a healing

Status: fixed

**Found by.** The judge of real states, in `a_bug_that_comes_back_after_restores` 8000028.

**How it showed.** A replica with a `content` split moved to a new name. The new log's restore had expired, and the old log's records had not. The split was called healed, and a later one named as `lasting`.

**Cause.** Nothing that is left ties the new log to the old, so the wrong side counts as abandoned. The key is idle there, and the hashes aren't compared while the later split lasts.

**Fix.** `healed` is `null` where a log whose start is lost may hold the wrong side.

**Test.** `TestASplitMayLiveOnInAnHeirWhoseStartExpiredFirst` in `internal/lab/truth`.

**Cost.** See [the entry on healing](../unknown-healing.md).
