# A healthy Redux room got `misapplied` when an event asked whether a collection was empty

**Found by** a model tester of the packages.

**How it showed.** Two servers removed the last two cards in different orders, and ended equal.

**Cause.** The decoy happened to stand for the one card that was left, so one record omitted a card that its event had counted. The debugger then replayed it with the other record's `(all keys)`.

**Fix.** A collection that is counted or copied is listed whole. For stored records, a replay is unknown if only another record gave it `(all keys)`.

**Test.** "replicas that remove the last two members in either order agree" and "records that v0.6 made of such replicas blame neither", which both failed without the fix.

**Cost.** [The decision](../listing-what-a-reducer-reads.md) has it.

**What is left.** v0.6's records of such a room still contradict each other, and nothing in them says why. No replica is blamed, but the room doesn't agree.
