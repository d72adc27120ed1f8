# Two healed drifts in one partition pass for shared

Status: fixed

**Found by.** A long run of the project's own campaign, in 3 of about 74,000 rooms.

**How it showed.** `a_shared_fault_inside_a_partition` with seed 750037 agreed. Each of two replicas had a key drift and then overwritten, and they end equal. One was still sound on more events than the other had when its drift showed, so they are two splits.

**Cause.** One drift was plainly after another only if its key's last sound use was an event that the other side had yet to apply, or the one that showed the other's. Here that use is an older event which came late, so the two counted as shared.

**Fix.** A drift is after one that an event showed if its side, while still sound, had every event that the other had applied to the key by then. Those are read from the log, so thinning has no part in it. Repeats keep their rule.

**Test.** The specimens `a_shared_fault_inside_a_partition-750037`, `a_shared_fault_and_another_on_its_key-5211` and `one_key_drifts_on_most_replicas-780182` in `internal/lab/truth`, and the first two in `TestPinnedSeeds`. Each fails without the fix.

**Cost.** Where both sides drift on one key, its uses are read back until their cuts nest.

**What failed on the way.** Comparing the two whole cuts names the drift, but then events on other keys change the answer.
