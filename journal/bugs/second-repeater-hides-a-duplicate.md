# A second repeater hid a duplicate

**Found by** a model tester of this round's fixes, [one of which](repeat-that-all-apply-splits-after-any-failover.md) caused it.

**How it showed.** Two replicas applied an event twice. The third had applied it once, was one event behind, and resynced from one of them. `bisect` named the duplicate until then, and agreed afterwards.

**Cause.** An abandoned lineage spoke only against a lone repeater.

**Fix.** It also speaks if its replica never made the repeat, and replaced it by a snapshot that holds one. It was then still in use at the repeat.

**Test.** `TestAResyncFromOneOfTwoRepeatersHidesNoDuplicate`, seen to fail without the fix. The tester's script passes, as do those of the two earlier fixes.
