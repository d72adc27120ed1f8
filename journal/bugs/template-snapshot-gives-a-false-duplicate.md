# A room that started from another room's snapshot got false `duplicate` splits

Status: fixed

**Found by** a model tester of the clients.

**How it showed.** New rooms were restored from a template's snapshot, with its `Provenance`. The template's author wrote in them, numbering from 1, and healthy replicas were named for repeats.

**Cause.** `Restore` dropped another room's `from`, but kept its cut. So the new room's first events counted as applied already.

**Fix.** Another room's provenance supplies nothing. The cut is `State.Cut`, which is empty unless the host gives it.

**Test.** `TestARoomThatStartsFromAnothersSnapshotHasEventsOfItsOwn` in `internal/capture/node`. `TestASnapshotSuppliesTheCheckTheCutAndTheSource` in `recorder` had pinned the old cut, and now pins the empty one.

**Cost.** A host whose origins count on from the template, and that gives no cut, gets a room that [began running](log-begun-in-running-room-misread.md), and still gets its verdicts. A room that one old and one new recorder begin from a template can be refused as `earlier`. Rooms that were recorded before keep their cuts.

**What failed on the way.** Keeping the cut under other names of origins. Two replicas that start from different versions of a template were then refused, where the empty cut names their `drift`.
