# One look at a closed room refused it

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A room closed with one replica behind. Another was loaded 12 s later, and closed at once. The room was then `unflushed`.

**Cause.** [A closed peer's list counts](members-trace-ends-when-the-peers-close.md) if that peer outlasted the member, and any restore counted as going on.

**Fix.** Only an event counts, or a restore that brings some.

**Test.** `TestALookAtAClosedRoomOutlastsNoMember`, and the tester's script.
