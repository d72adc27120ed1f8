# A joiner's rebuilt snapshot convicts an old event (open)

**Found by** the model developer who fixed [the same for a replica that reloads](newer-reducer-convicts-an-event-that-all-applied-alike.md), as its residue. A model reviewer built the room.

**How it shows.** Replicas a and b apply u:1 alike on an old build, and then one event that both builds treat the same. A new replica opens with the state that a newer reducer makes of those two, with no `from`. Given only the newer reducer, `bisect` names u:1 as `misapplied` on a, with `witnessed: true`. The replicas really parted at the load.

**Cause.** `beforeTheLoader` in `finding` takes the joiner for a replica that applied u:1 rightly before its log began. That past leaves the same records, and there the answer is right: `TestAFaultBeforeALateLogIsNamed` asks for such a culprit. Only the reducer's trial stands against it, and that leaves out the suspect's event.

| Logs with the old events | The event is named if the reducer |
| --- | --- |
| Two | Fails on at most two other events nearby, and on at most half of them. If there is no other event, the room was refused. |
| One | Reproduces any one change nearby, however many it fails on. It did with nine of ten. |

**What settles it.** With a `from` on the restore, or the old build's reducer in `--build-cmd`, the answer is a drift at the load. No rule can be right in both pasts unless it refuses both, or names no replica.

**Test.** `TestOpenBugAJoinersSnapshotFromANewerReducerConvictsNoEvent` in `internal/debug/verdict`, expected to fail. It first checks that the two pasts leave the same records.
