# Two spares acknowledged a tail whose place had expired

**Found by.** A model tester of suspected faults.

**How it showed.** On five nodes, a server that reached only the spares got `saved` for records that no read ever
showed.

**Cause.** A node told a recorder of expired positions by its own floors, and a spare has only claims.

**Fix.** A node that is no home of the room, or hasn't caught up, has the homes fetch such a tail first, and
answers by what they then hold. That applies where a later run may lie beyond the tail, and was opened over a
period ago. Files outlast retention by that period anyway. The call leaves the queue of packs meanwhile
(`wire.Detour`).

**Test.** `TestSparesAcknowledgeOnlyALateTailThatTheHomesKeep`. It failed before the fix, and the tester's script
now passes.

**Cost and what is left.** Two round trips for such a tail, and 2 s if only one home answers. With none, it
waits. If the one home that answers has itself missed the later run and its expiry, the tail is still
acknowledged. The run's age goes by the node's wall clock.

**What the fix broke.** [Other rooms of the pack waited too](one-late-tail-stops-spares-acknowledging-other-rooms.md).
