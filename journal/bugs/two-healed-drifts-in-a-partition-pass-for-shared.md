# Two healed drifts in one partition pass for shared

Status: open

**Found by.** A long run of the project's own campaign, in 1 of about 74,000 rooms. Two more in [the leads](../open-leads.md) may be the same.

**How it showed.** `a_shared_fault_inside_a_partition` with seed 750037 agrees. Each of two replicas had a key drift and then overwritten, and they end equal. One was still sound on more events than the other had when its drift showed, so the judge of real states takes them for two splits.

**Cause.** One drift is plainly after another only if its key's last sound use is an event that the other side had yet to apply. Here that use is an older event which came late, so the two count as shared.

**Fix.** None.

**Test.** `TestOpenBugTwoDriftsInOnePartitionAreToldApart` in `internal/lab/truth`.

**What failed on the way.** Comparing the two whole cuts names the drift, but 18 of 600 rooms with shared faults then failed: events on other keys changed the answer, and shared repeats were named. To compare only the key's own events needs those that the pass has thinned, and was not tried.
