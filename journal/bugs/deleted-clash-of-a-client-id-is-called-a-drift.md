# A shared Yjs client id is called a drift if the clashing text is deleted (open in part)

**Found by** a model tester of the clients and connectors.

**How it shows.** Two writers share a client id, and the characters that clash end deleted. The report names a drift of one replica, because the two others agree against it. The truth is an `order` split.

**Cause,** by reading. The judge looks for a pair of events only in a stretch whose recorded hashes end apart. Here those end equal, and only the own hashes differ, which `compareOwns` takes for a drift.

**Fixed: the blame.** The two others agreed only by having had one order. So a whole state's own hash is outvoted only if some voter took the same events in the same order, since those hashes were last equal. "a shared client id gets no replica blamed, though the clashing text is deleted", in the Yjs package, named b without that.

**Cost.** Such a vote reads the records between two comparisons. A real drift in a whole state's own hash that first shows amid concurrent events names no replica.

**Open.** The split is a `drift` with no replica, and names no pair of events. The search for a pair would have to go by own hashes too, in the judge and in both shortcuts that pass over equal stretches. "it is a split of order" is expected to fail.
