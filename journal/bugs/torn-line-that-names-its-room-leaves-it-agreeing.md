# A room agreed after `record` had dropped a torn line that named it

**Found by.** A model that audited the documented limits.

**How it showed.** A line that went on with a closed log was torn after its room's name. `record` exited 2, and `bisect` agreed.

**Cause.** The room's name was thrown away unless the replica's was there too.

**Fix.** Unless a log of the input shows the loss or stays in doubt, the room gets an open, empty log `(unnamed)`. A recorder can't list a room's replicas, and the line may be a new one's.

**Test.** `TestATornLineThatNamesOnlyItsRoomLeavesThatOpen`, which fails without the fix.

**Cost.** That room is refused until the log is ended or sealed, also if the writer sent the line again. Once ended, it is listed as an empty replica.
