# A late close passed an unheard run's events for echoes

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A replica moved to a server that no node had heard, and made twenty events there, misapplying one. Its old server closed the log 0.3 s later. The room got `agree`.

**Cause.** An event that a peer had in the second before a close was taken for the known run's.

**Fix.** That rule is undone. Allowing only one such event would still agree falsely, since both pasts leave the same records.

**Test.** `TestALateCloseMakesNoEchoOfAnUnheardRunsEvent`, and the tester's script.

**Cost.** [A needless refusal](last-edit-before-a-close-refuses-a-healthy-room.md) is open again.
