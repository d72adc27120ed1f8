# A lasting split and many moves with no `from` take minutes

**Found by** a model tester of verdicts.

**How it showed.** Three replicas moved 800 times each, with faithful restores that gave no `from`, and one carried a fault on. `bisect` took 51 s, and 2 s with `from`.

**Cause.** Each move sights the split again. For each sighting, the proof that it lasts walked a lineage's whole chain of restores, and for each restore all the room's lives. And each untraced restore was held against every sighting.

**Fix.** A life's unproved start is worked out once, from its source's. Sightings at the same records count as one.

**Test.** `TestMovesWithNoFromDoNotTakeTimeByTheirCube` in `internal/debug/verdict`. Eight times the moves took 67 times the work, and now take 10.

**Cost and what is left.** None. With 1,600 moves each the room takes 8.8 s, or 140 µs of CPU an event, and 2.2 s with `from`. Most of the rest is the pass, which ends lanes against each other, and the search for each restore's source.
