# A newer reducer convicted an event that all replicas applied alike

**Status: fixed.** Found by a model tester, in one of 40 rooms that were rolled from a first build to a third, and then mended.

**How it showed.** The later builds add a field. The replicas loaded a rebuilt state with no `from`, and `bisect` had only the last build's reducer. It named an early event as `misapplied`, though all three had applied it alike on the first build. The other rooms were refused as `reducer`.

**Cause.** If a snapshot with a guessed source holds what the reducer makes of that source's events, the source's fault is named in place of the load's drift. That is meant for a loader that applied the event rightly before its log began. But a rebuild or a migration gives such a snapshot too. And the reducer's trial was skipped, since such a split has a record on only one side.

**Fix.** The trial takes any other log that has the event, and with none the suspect's own records. A loader whose own lineage had the same fault proves nothing of it, so its drift stays a drift.

**Test.** `TestASnapshotThatANewerReducerHasMadeConvictsNoEventThatAllAppliedAlike` in `internal/debug/verdict`. Both cases fail without the fix.

**Residue.** A new replica that opens with such a snapshot [can still get the event named](joiners-rebuilt-snapshot-convicts-an-old-event.md), if the reducer passes its trial: it differs on fewer than three other events nearby, or only one log has the event. A sound replica whose capture began late leaves the same records. A `from` or `--build-cmd` settles it.
