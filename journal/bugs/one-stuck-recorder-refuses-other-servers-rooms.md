# One `record` that held half a line got other servers' rooms refused

**Found by** a model tester of the fixes to logs. It came with [the roll call](agree-over-unheard-move.md).

**How it showed.** A whole, closed room in which one replica was an event behind was refused as `unflushed` after 10 s, for as long as an unrelated `record` held half a line.

**Cause.** The roll wanted every recorder to vouch for the room, and one that waits for its input vouches for none.

**Fix.** Such a recorder counts as present if it answers. The nodes then know every run that it has opened.

**Test.** `TestARecorderThatWaitsForItsHostKeepsNoOtherRoomFromItsVerdict` in `internal/capture/node`.

**Cost.** Input that still waits in front of a recorder, and would open a closed log again, is not waited for. A recorder that is killed and has no successor still gets such rooms refused: it may hold their runs.
