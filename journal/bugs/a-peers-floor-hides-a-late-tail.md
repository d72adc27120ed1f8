# A node that missed a late tail made the others expire it

Status: fixed, with a residue

**Found by** a model, by reading. It was a lead about refills.

**How it showed.** One node was full while a gap was filled, late in the retention, and so let the records after the gap expire. The other two had postponed those, and then expired them too. The tail was `expired` at under half its retention. A refilled node did the same.

**Cause.** A node takes over a peer's floor unless it holds the whole run up to there. It counted the gap that the run had jumped as records that it lacked. And a node that really lacked them took the floor of whichever peer it asked first.

**Fix.** A gap is no lack. Before it takes a floor in a log of several runs, a node asks the room's other homes, and if one still has the records it copies those instead.

**Test.** `TestANodeThatMissedALateTailMakesNoOtherExpireIt` in `internal/capture/node`, with a case for each half.

**Cost.** A refill asks each other home once more about the rooms that have floors, and every half minute waits up to 5 s for one that hangs.

**What failed on the way.** The first fix had only the second half, and the test still failed, before its refill.

**Residue.** A floor is never lowered. So the records that a tail needs have two copies where one node had expired them. The answer then [depends on who is in reach](expired-fork-depends-on-who-answers.md).
