# A named pair gets a later culprit beside a lost run

**Status: fixed.** Found by the model developer who fixed [the same beside a cut-off server](named-pair-gets-a-later-culprit-beside-a-cut-off-server.md), as its residue. A model reviewer built the room.

**How it showed.** Replica c misapplies u:2, and b misapplies u:3. Then a loads c's state on a cut-off server, which dies and is sealed. Asked about a and b, `bisect` named u:3 on b. That is a real split, but had the server come back, the pair's earliest would have been u:2 on c. The whole room gets u:2 either way.

**Cause.** `mayLoadOneLeftOut` in `silence` refused only while a recorder was silent. A seal or a write-off bore on a split only if its log lacked the culprit's ancestors. A past in which a loaded nothing leaves the same records, and there u:3 is right. So the only sound answer is a refusal.

**Fix.** A sealed or written-off run of a named replica now refuses a split as `gap`, if the question leaves a log out. The refusal keeps the split, and the whole room's question answers it.

**Test.** `TestANamedPairGetsNoLaterCulpritBesideALostRun` in `internal/capture/node`, which was expected to fail. It first checks the answer with the server back, the whole room's, and that the two pasts leave the same records.

**Cost.** No later record ends that refusal: it lasts until the seal expires or `--since` passes it. Two hashes and `--live` aren't affected.
