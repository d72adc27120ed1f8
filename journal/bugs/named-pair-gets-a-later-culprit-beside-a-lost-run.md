# A named pair gets a later culprit beside a lost run (open)

**Found by** the model developer who fixed [the same beside a cut-off server](named-pair-gets-a-later-culprit-beside-a-cut-off-server.md), as its residue. A model reviewer built the room.

**How it shows.** Replica c misapplies u:2, and b misapplies u:3. Then a loads c's state on a cut-off server, which dies and is sealed. Asked about a and b, `bisect` names u:3 on b. That is a real split, but had the server come back, the pair's earliest would have been u:2 on c. The whole room gets u:2 either way.

| What is lost | What the report says of it |
| --- | --- |
| The rest of a's open run | a's log is `sealed`. There is no note. |
| A run of a that no node heard of | `unheard` has the place, and a note says that a sealed recorder may have held records. |

**Cause.** `mayLoadOneLeftOut` in `silence` refuses only while a recorder is silent. A seal or a write-off still bears on a split only if its log lacks the culprit's ancestors. A past in which a loaded nothing leaves the same records, and there u:3 is right. So the only sound answer is a refusal, which no later record would end.

**What settles it.** Ask about the whole room.

**Test.** `TestOpenBugANamedPairGetsNoLaterCulpritBesideALostRun` in `internal/capture/node`, expected to fail. It first checks the answer with the server back, the whole room's, and that the two pasts leave the same records.
