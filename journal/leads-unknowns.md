# Leads on silence, seals, readers and exports

| Lead | Outcome | |
| --- | --- | --- |
| `judgeFresh` skips a late opening | [Fixed](bugs/opening-during-the-second-wait-is-not-flushed.md) | Ran |
| `roll.final` is reused at a wider reach | [Fixed](bugs/roll-call-is-reused-at-a-wider-reach.md) | Ran |
| `a:3=HASH` | [Fixed](bugs/hash-names-a-replica-that-looks-like-a-position.md) | Ran |
| A replica whose only run is on a cut-off server, with no `members` | Fixed earlier: its script passes, and the fault simulation now plays it | Ran |
| `replay` of a log that has wholly expired exits 0; `findSilent` and a hung disk | Fixed earlier: their scripts pass | Ran |
| A kill passes for a cut | No answer goes by kills any more | Read |
| `cat` exits 0 after a gap expires | The range is whole, and its hashes are the recorded ones, as the manual says. `cat` now notes that they aren't the replica's. That note has no test. | Read |
| Of two old recorders at one address, a paused one is excused by the other's successor | Real, until it knocks again. Recorders older than cfadaba show only an address and a credential's name, so no node can tell two from one. | Read |
| Schedule 1243210 refused a whole room as `chain` | Not reproduced in 240 runs. In the runs that were read, two writers do differ at those very positions, so the refusal is true. One writer's records were never acknowledged. If they lie on one node, a head that misses it calls the log whole, and the checker then demands a verdict. | Ran; the cause is read |
| `checkSeals`, `checkSilence` | Both now demand those refusals. The second demands one for a split only if it is `misapplied`, after a load with new events. | Ran |
