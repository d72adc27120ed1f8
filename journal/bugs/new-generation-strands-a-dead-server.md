# After a new generation, `seal` failed for a dead server with advice that couldn't work

**Found by** a model tester of [the fix that brought it](rows-deleted-after-a-seal-let-a-held-room-agree.md).

**How it showed.** A registered server dies, and then the registry begins a new generation. `seal` spares the server, and asks for one that can read its registry. None ever can. A second `seal` takes it, and answers then keep a note.

**Cause.** The test was whether the old generation is silent, and not whether it may yet be read.

**Fix.** [A clean restart](../a-generation-is-one-life.md) strands nobody. After any other start, the roll has both generations as of one table. If the later is being read, the first seal takes the server. Only a table that was made anew, or restored from a dump, still takes two, and the advice says so.

**What no fix can do.** The note stays. A server that was only cut off may have written a row just before the loss, and the nodes would know the same.

**Test.** `TestOneSealTakesADeadServerWhoseGenerationHasGivenWay`. The find's script wasn't at hand.

**Cost.** Ten bytes for each registry on the roll.
