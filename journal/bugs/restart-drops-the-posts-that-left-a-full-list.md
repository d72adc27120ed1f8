# A sweeper that stops drops the posts of splits that have left a full list

Status: fixed

**Found by.** The model that wrote [the earlier fix](lasting-split-among-many-healed-is-never-listed.md), by reading.

**How it showed.** The webhook was down while a room passed 64 incidents. After a restart the sweeper posted 64 of 65.

**Cause.** Only the queue in memory knew of a split that had left the list.

**Fix.** The room's ledger keeps such a finding until it is posted, and the queue is built from the ledger. The field is optional, so the ledger keeps its version.

**Test.** `TestASplitThatNewerOnesPushOutOfTheListIsStillPosted` in `internal/debug/sweep`. It wasn't run on real processes.

**Cost.** While the webhook is down, a ledger grows by a few hundred bytes for each such split, up to 4,096 of them.
