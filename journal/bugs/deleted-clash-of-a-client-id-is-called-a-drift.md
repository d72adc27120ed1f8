# A shared Yjs client id is called a drift if the clashing text is deleted (open)

**Found by** a model tester of the clients and connectors.

**How it shows.** Two writers share a client id, and the characters that clash end deleted. The report names a drift of one replica, because the two others agree against it. The truth is an `order` split.

**Cause,** by reading. The judge looks for a pair of events only in a stretch whose recorded hashes end apart. Here those end equal, and only the own hashes differ, which `compareOwns` takes for a drift.

**Not tried.** The search for a pair would have to go by own hashes too, in the judge and in both shortcuts that pass over equal stretches. The package can't help: stored logs hold its hash, so that can't cover more.

**Test.** "a shared client id is a split of order, though the clashing text is deleted", in the Yjs package, which is expected to fail.
