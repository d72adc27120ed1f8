# A room that had once been listed never returned to the stream

**Found by** a model tester of the stream. After 300 skips had been withdrawn, those rooms cost 60 visits a second for good.

**Cause.** Any file with no expected split counted as trouble, also an empty one, and a file goes only once its room is idle.

**Fix.** An empty file is trouble only while it owes a post, a repeat or an end.

**Test.** `TestAFileWithNothingLeftInItKeepsNoRoomFromTheStream`.

**Cost.** None known.

**Later.** A room with a listed split, healed or not, now [returns too](../the-stream-goes-on.md#options-for-a-listed-room).
