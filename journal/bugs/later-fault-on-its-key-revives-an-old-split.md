# A later fault on its key revives an old split, which hides today's

**Found by** [the long day](../the-long-day.md#tracing-those-seven), about once in 10,000 answers, and kept from a small day with many moves and faults in old rooms.

**How it showed.** A `--live` page came as the damaged replica moved, so it gave the room's own verdict. That named as `lasting`, with `healed: null`, an `order` or `content` split which a resync had ended long before. The report was true, but left out the split that was paged for. A plain `bisect` did the same for as long as today's fault lasted.

**Cause.** Such a split has no wrong side, so those that stay count as damaged, and none is cleared by its descent. The only proof left was that no two in use differ in its keys. Any later fault on one of them took that away.

**Fix.** It has healed if restores have replaced one side of each sighting, and every lineage in use descends from a side (`allTookOneSide`). Those can't differ by it, whatever they differ by now.

Under `--until` the kept room showed one more way: a running replica whose log begins after the range "had yet to take a side". It now counts as one that is loading.

**Test.** `TestALaterFaultOnItsKeyBringsNoOldSplitBack` and `TestAReplicaThatJoinsAfterTheRangeBringsNoOldSplitBack` failed without their fixes. If the other side stays in use, the old split is still the lasting one.

**Cost.** It is tried only where the other proofs have failed.

**What is left.** `lasting` is the earliest split that isn't proved to have healed. So an old one with a real doubt, such as beside a server that was lost on its replaced side, still comes before today's. Two hashes and `--since` answer then.
