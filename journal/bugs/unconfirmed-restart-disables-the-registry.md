# After an unconfirmed restart, any silent registered server refuses rooms that began later (open)

**Found by** a model tester, on real processes. It came with [two witnesses for a restart](../proving-a-disk.md#two-witnesses-for-an-answer), which stay since the bug before was a false `agree`.

**How it shows.** All three nodes are killed, and two return. Later a registered server starts and freezes. A new room that it never held is refused as `unflushed`, until the absent node returns or is replaced.

**Cause.** The restart counts as a restore, which may have lost an opening whose row has gone. `holdersIn` then passes over no silent recorder, whenever that began.

**What would fix it.** A recorder in its first session that began after the restart has lost no opening. But the roll has its start only by its own machine's clock, and one that runs fast would clear a server that does hold a run. Its vouches would have to give its age. That wasn't built.

**Test.** Its find's script, in `internal/lab/known`.
