# One `record` that held half a line got other servers' rooms refused

**Found by** a model tester of the fixes to logs. It came with [the roll call](agree-over-unheard-move.md).

**How it showed.** A whole, closed room in which one replica was an event behind was refused as `unflushed` after 10 s, for as long as an unrelated `record` held half a line.

**Cause.** The roll wanted every recorder to vouch for the room, and one that waits for its input vouches for none.

**Fix.** Such a recorder was then counted as present if it answered. That [gave a false `agree`](bisect-agrees-while-catch-up-says-the-queue-is-behind.md), which is worse, and was undone: the input that waits may be that replica's. What is left of the fix is that the refusal comes after 1.5 s and says why, and that rooms in which no closed replica lacks events are answered.

**Test.** `TestARecordThatWaitsForItsInputKeepsNoWholeRoomFromItsVerdict` in `internal/capture/node`.
