# A joiner's rebuilt snapshot convicts an old event

**Status: fixed.** Found by the model developer who fixed [the same for a replica that reloads](newer-reducer-convicts-an-event-that-all-applied-alike.md), as its residue. A model reviewer built the room.

**How it showed.** Replicas a and b apply u:1 alike on an old build, and then one event that both builds treat the same. A new replica opens with the state that a newer reducer makes of those two, with no `from`. Given only the newer reducer, `bisect` named u:1 as `misapplied` on a, with `witnessed: true`. The replicas really parted at the load.

**Cause.** `beforeTheLoader` in `finding` takes the joiner for a replica that applied u:1 rightly before its log began. That past leaves the same records, and there the answer is right. No rule can be right in both unless it refuses both.

**Fix.** An event's split for which one side has only [an untraced snapshot](../untraced-snapshots.md) to show is a suspect, refused as `undecided`.

**Test.** `TestAJoinersSnapshotFromANewerReducerConvictsNoEvent` in `internal/debug/verdict`, which was expected to fail. It first checks that the two pasts leave the same records.

**Cost.** A real fault that only one log holds, beside a sound replica whose capture began later, is only a suspect too. The sweeper posts it as one, unless the late log gives neither the key nor a check.
