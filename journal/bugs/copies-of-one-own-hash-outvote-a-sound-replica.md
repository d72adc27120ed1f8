# Copies of one own hash outvote a sound replica

Status: fixed. Tests: the `state_that_only_own_hashes_cover` specimens 90000148 and 90000275 (two), in `TestSpecimens`.

One replica drifts in state that only its own hash covers, and a second loads its snapshot. The two then outvoted a sound third. Two rules in `verdict/blame.go` take the name off. The split is still reported, and neither rule refuses.

- **A common past is one voice** (90000148). The accused's merged snapshot was linked by its state hash to a voter, and that link passed for a place where the own hashes were equal. Past such an inferred link, voters that surely descend from one start count once.
- **A vote on a start waits for all** (90000275). Own hashes that may have differed since the accused began are an unequal start. As there, nobody is named while a replica in use has yet to reach those events.

## Still open

Two listings give no replica for a drift. The judge counts both as misses.

- `listed/each_migrates_in_its_own_time` 90000171: the verdict names b. `namedAs` keeps any earlier write-up of an unopposed load, which is the likely cause. Writing it up again wasn't tried: that could lose a listing whose records have partly expired.
- `listed/each_migrates_in_its_own_time_one_of_them_wrongly` 90000209: b2's source is guessed to be a2, which had drifted on k0. That drift is listed rightly on a2, and again with no replica at b2's restore. `dropGuessedKeys` leaves out only keys that differ by an event.
