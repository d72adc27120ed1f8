# An order was named at an end that an unlinked restore went on from

**Found by** the campaign: `whole/each_migrates_in_its_own_time_one_of_them_wrongly`, seed 150000041.

**How it showed.** Replica d reloaded its own state and migrated it, in a room where another log had a gap. That restore was linked to nothing, so the state before it counted as a lineage's end, and so as a match. An order that only this match showed was named.

**Fix.** The premise `endedWhereItMatched`: if a restore of unknown source has just the events at which the lagging side ends, the order is only a suspect. The judge counts that refusal as a miss.

**Test.** The room's specimen, in `internal/lab/truth/testdata/missed`.
