# On a completely full disk, a node with many rooms due never freed a file

**Found by** a model tester of full disks.

**How it showed.** With no byte left and 10,000 rooms due, no node freed anything, and capture stopped for good.

**Cause.** A pass of expiry deleted no file until it had cut the last room. The index of a failed store keeps only six batches in memory, so the pass never got there.

**Fix.** Each room is listed under the first due file that has it, and a file goes as soon as its own rooms are cut. A file holds no more rooms than that index can take floors for.

**Cost.** One flush of the index for each file, and more files where blocks are tiny. Files that an earlier release wrote have no such bound.

**Test.** `TestACompletelyFullDiskFreesFilesHoweverManyRoomsAreDue` in `internal/capture/store`.
