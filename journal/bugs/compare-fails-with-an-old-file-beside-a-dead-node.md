# `compare` refused everything with an old cluster file, beside one dead node

**Found by** `faultcheck`'s `each-fault` schedule, where it broke 349 answers and nothing else failed.

**How it showed.** Of four nodes one had been replaced at another address, and another was dead. `compare` with a file from before that failed at once: "too few of the room's nodes can be reached". `bisect` answered.

**Cause.** Its first call is a muster of all nodes. The replies brought the new map, but were still counted under the old one, by which two nodes were away.

**Fix.** A muster begins again if the map has changed meanwhile, as a poll does. So do the two listings of kept incidents, which had the same mistake.

**Test.** `TestACensusWithAnOldFileGoesByTheNewestMap`.

**Cost.** One more muster after a change of the map.
