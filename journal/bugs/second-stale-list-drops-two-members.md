# A log's second list passed for the latest

**Found by** a model tester of [the fix that caused it](scale-down-refuses-the-room-for-good.md).

**How it showed.** A list from before a and b joined dropped both, and the room agreed over b's unheard split.

**Cause.** Any list but a run's first counted as later, and so did any closed run's.

**Fix.** Each log that the list names must have replaced its own too, and a close replaces none. [Lists that are all stale still pass](lists-that-are-all-stale-drop-two-members.md).

**Test.** `TestASecondListFromBeforeTwoJoinersDropsNeither`, seen to fail without the fix.

**Cost.** [A refusal once the room closes](closed-room-that-had-shrunk-is-refused.md).
