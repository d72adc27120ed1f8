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
| Schedule 1243210 refused a whole room as `chain` | The checker's fault, in 20 runs of 60. Two writers do differ there, and the loser's unacknowledged records lie on one node, which the first read did without. It now asks all nodes, and 30 runs pass. | Ran |
| `checkSeals`, `checkSilence` | Both now demand those refusals. The second demands one for a split only if it is `misapplied`, after a load with new events. | Ran |
| A wrong clock moves a bound past a silence or a seal | [Fixed](bugs/wrong-clock-moves-a-bound-past-a-silence-or-a-seal.md) | Ran |
| An inherited hole at a seal is aged by two clocks | [Fixed](bugs/heirs-clock-ages-a-hole-at-a-seal.md) | Ran |
| An old session's `end` closes a later run | [Fixed](bugs/old-session-ends-a-later-run.md) | Ran |
| `rooms` says "whole" after a restore of all nodes | [Fixed](bugs/rooms-calls-a-restored-room-whole.md). `verify ROOM` is unchanged. | Ran |
| `replicas` lists nothing at a sealed run's end | Fixed earlier: it and `rooms` print the same rows | Read |
| `cat` once exited 0 over a missing middle run | Not reproduced: the scripts on seals and unheard runs in readers pass. Drains weren't added to them. | Ran |
| `checkSilence` calls a refusal at a migrated first restore needless | A joiner's start is now a pause, and both seeds pass | Ran |
| A running replica's stale list refuses its room | A limit: an unheard member leaves the same records | Read |
| `TestARangeThatEndsInsideALogWaitsForNoRecorder` | It now times its answers, and asks about the whole room before and inside the silence | Ran |
