# A room's last visit could leave its marks

**Found by** a model's soak of real nodes, in which 3,526 of 9,000 expired rooms kept their marks. A later one, at 40 rooms a second, left 18 of 1,602.

**How it showed.** Those rooms had no split. Their marks took 770 bytes each, and kept them from shrinking to stubs.

**Cause.** All 18 had been saved just as their records expired, and had no visit afterwards. Deleting marks rested on one coming after the last copy had gone, which nothing made sure of. Why the sweeper passed over the last news of those rooms wasn't traced.

**Fix.** A node's lap over its expired rooms learns when no candidate has a record left. If the room has recent marks, the node then puts it in its feed, once. The same soak left none of 1,600, in one run.

**Test.** `TestAMarkedRoomIsInAFeedOnceMoreAfterItsLastCopyHasExpired` in `internal/capture/node`.

**Cost.** A visit by each home to an expired room that keeps its marks, and another after a restart within three retentions.
