# Some answers depended on the way of asking, and some healings were wrong

**Found by** a campaign of generated rooms: 117,466 room-aspects with 30 wrong answers, 16 of these kinds. Four more were known from earlier campaigns. Each room is asked by the oracle, in small rounds, swept and from an export.

**Status.** Fixed: the first seeds one by one, and the rest by [one rule](../short-cuts.md). The rules for 93000017 and 90000297 are in [unknown-healing.md](../unknown-healing.md).

| Seeds | Cause | Rule |
|---|---|---|
| 90000136, 90000147 | Whether a late log skipped an event or began with it was decided on the records read so far. | It waits for a parent that the log will apply, and for the other logs' records of the event (`pass/ancestry.go`). |
| 90000046 (two aspects) | Unequal own hashes went to the first drift in the order of the sightings, which goes by the rounds. | The sides are tried in the order of their records, and a drift in a side's own log comes first (`recordedDrift`). |
| 90000226 (`a_fault_with_own_hashes`, two aspects) | A hasty query missed the key's drift behind unequal own hashes. | Haste doesn't stand beside an own hash's drift with no cause (`settled`). Such a query reads its tail twice; that wasn't timed. |
| 95000050 | A late log's hash left out a drift after a listed check. | It counts if a check or a restore gave the earlier value (`addToSum`). |
| 90000203 | An abandoned side's last value was read where the pass stood. | It is read at that life's end (`abandonedAt`). |
| 90000113 | A merged snapshot kept the damage, and passed for a sound load beside an odd one. | The healing is null (`badlyReplaced`). |
| 90000174 | A check's drift went on under a key whose earlier value no record gives. | It heals only if no such key differs (`clearByState`). |
| 90000160, 90000249 | All drifted alike, and a merged snapshot showed it before its guessed source did. | With another drift, or own hashes that end equal, the healing is null (`sourceMayShare`). The judge counts both as misses. |

90000200 and 90000204 fail without these rules and pass with them; neither was traced. 90000166 had become a miss before them, and 90000226 of `a_fleet_that_deploys` passed.

**Tests.** Nine specimens in `internal/lab/truth/testdata`, named for their seeds, and `TestADriftThatAGuessedSourceMayShareIsNotSaidToLast`. All fail without the rules. No campaign of fresh seeds and no `bench week` was run on them.

## The rest

Twelve more seeds, and 110000599 and 110000626 from a later campaign, are mended by [the rule for short cuts](../short-cuts.md). Two had been open:

- `late_with_none/healthy_lives` 96000013. An abandoned life is compared with a late log that gives a key only in a later check. A pass that had read the check refused needlessly, and another agreed. Every way of asking refuses, which is a miss.
- `TestLateCaptures/a_fault_in_a_whole_state` 1103. Thinning let the pass name an `order` where the oracle refuses. Both refuse.

**Tests.** Eleven specimens named for their seeds, 1103 in `TestPinnedLateCaptures` and `TestAnOddRoomIsExaminedAfresh` fail without the rule. `TestAnOrdinaryRoomIsAnsweredFromItsMarks` bounds its cost.
