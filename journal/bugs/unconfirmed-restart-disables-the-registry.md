# After an unconfirmed restart, any silent registered server refused rooms that began later

**Found by** a model tester, on real processes. It came with [two witnesses for a restart](../proving-a-disk.md#two-witnesses-for-an-answer), which stay since the bug before was a false `agree`.

**How it showed.** All three nodes are killed, and two return. Later a registered server starts and freezes. A new room that it never held is refused as `unflushed`, until the absent node returns or is replaced.

**Cause.** The restart counts as a restore, which may have lost an opening whose row has gone. `holdersIn` then passes over no silent recorder, whenever that began.

**Fix.** A recorder that began after the restart has lost no opening. Its vouches give its age, and a node dates its start from the token that they echo. So neither a delay nor the recorder's clock can make it younger. The roll keeps that as `Seat.Began`.

**Test.** `TestAnUnconfirmedRestartHasLostNoOpeningOfAServerThatBeganLater`, which also demands the refusal beside an older one. The find's script wasn't at hand.

**Cost.** Ten bytes in a registered recorder's vouch, and on the roll. Two nodes' clocks are taken to be within a second.
