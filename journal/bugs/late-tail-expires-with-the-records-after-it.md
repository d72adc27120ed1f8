# A late tail expired with the records after it

**Found by** a model tester of the storage.

**How it showed.** A gap was filled 24 s late, under a retention of 20 s. The new records were reported as expired 6 s after their acknowledgement.

**Cause.** Nodes expired each run by its own age, and readers begin after the last position that has expired.

**Fix.** A pass of expiry lays out the log. Records that lie after younger ones are copied to the files of those, and go with them. A tail that comes when its place has already expired gets `ErrExpired`.

**Test.** `TestALateTailIsKeptForItsOwnRetention` and `TestATailWhosePlaceHasExpiredIsNotAcknowledged` in `internal/capture/node`.

**Cost.** The later records are kept for up to twice the retention, and their blocks are written again. A node whose disk is full doesn't do it.

**What failed on the way.** On paper: letting readers begin at the tail, with an expired range after it, would refuse a sound room for as long as the tail was late. The first version made no copy once a disk was three quarters full, and the script showed the bug again on such a disk.
