# A duplicate gets `agree` if the peer is behind

**Found by.** A model tester of histories.

**How it showed.** One replica applied a shared event twice, the other lacked some unrelated earlier event, and `bisect` agreed. The campaign had such rooms, but its judge of real states excused them.

**Cause.** The judge kept a repeat only if it lay before the range's end on its own side, and a peer that is behind moves that end back.

**Fix.** The pass notes each repeat that changed a key, and `verdict/collect_repeats.go` counts it if both sides have its event, wherever it lies. The judge of real states now demands such a duplicate. An independent last check (`verdict/agree_last_records.go`) also compares the replicas' own last records before any `agree`.

**Test.** `TestARepeatCountsThoughThePeerIsBehind` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** The marks keep those repeats. The last check reads the logs' tails.

**What failed on the way.** At first a repeat that the judge had seen against a replica which has left wasn't held against those in use, so it passed for healed. The last check caught that: `TestARepeatLastsThoughOnlyAReplicaThatLeftWasLevel`.
