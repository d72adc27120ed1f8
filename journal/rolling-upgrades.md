# Rolling upgrades

Each upgrade up to cfadaba changed the protocol's name. So all nodes had to stop, and 400 product servers had to be restarted before their spools filled. Packs, blocks and the index are all due to change, so that had to end first.

## The choice

One number in the signed map, the level, says what may be stored and sent. Maps already travel ahead of every message, so no receiver is ever behind what it gets. cfadaba ignores the field, and is level 0. The difficulty is that cfadaba can't be changed: all that stops it has to be something which it already refuses.

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| How does a node know an old recorder, or an old peer? | The prototype gave packs a stand-in version 3. It told nothing of peers or of idle recorders, and broke a test that took 3 for a later release's. A field in each request would need every method changed, and `toarray` structs can't gain one. | A heartbeat as each connection's first frame, with the level in a byte that cfadaba ignores. Ten bytes a connection. |
| What keeps the old program off a folder? | The prototype had nothing: after a clean stop cfadaba started on a folder of level 1. Raising the version in the background would give every writer two levels to ask for. | The index's version rises, and is flushed, before the node sees the map. If that fails the store has failed, and writes nothing. |
| And off an empty folder, or one whose index is to be built again? | | Each frame from a node below the level ends its connection. Such a node never hears from a peer, so it never gets ready. |
| What keeps an old admin from dropping the level? | The prototype's new nodes refused every old ballot. That broke an old `admin` at level 0 for no gain. It also left a hole, found by reading: nodes that had accepted the level could go back, an old admin would complete their proposal without the field, and two maps would have one version. | Ballots and stored votes rise in format with their map. An old node can't accept the level, a node that has accepted it can't start on the old program, and an old admin can't read the vote. |
| Must all nodes accept? | A proposal that a majority has accepted is chosen, whatever the admin then wants. | All are asked first. One that goes back in between counts as down, and what it acknowledged has its second copy elsewhere. |

## What was run

The prototype took three real nodes through an upgrade at about 400 records a second, with a step back and three kills. No save took a second.

`internal/lab/upgrade` took its place. It builds cfadaba from the history, and keeps an old and a new `record` at up to 1,000 events a second each. In its first run, on a shared machine:

| Test | Records read back | Time |
| --- | --- | --- |
| The whole upgrade, with two steps back, four kills, and a page with a node dead and a stranger frozen | 48,750 | 45 s, with the builds |
| One node goes back before the vote | 15,050 | 9 s |
| Two do | 20,110 | 22 s |
| The admin dies after the vote | 12,050 | 25 s |

All of them passed five times of five when run at once on two cores of a busy machine. It waits for conditions and times nothing, so it shows that saving goes on with each node down, and not how slow it gets.

## What it doesn't show

Level 1 has no new format of data yet. So this proves the gate, and the first change of packs or blocks has to keep these tests passing.

Releases before cfadaba are tested only with all their programs stopped first. Their data and spools still have to come through whole.
