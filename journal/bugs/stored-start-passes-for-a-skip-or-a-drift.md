# A stored start passes for a skip or a drift

**Found by** the model that fixed [a wider bug](healthy-stored-room-is-split-and-listed.md).

**How it shows.** A healthy replica begins from a stored state, and logs no restore. The room is split by a skip of an event that the state held, or by a drift that only a loader's restore shows.

**Cause,** by reading. A real fault can have the same records, and the refusal `earlier` covers only a log's first check.

**Fix.** The reading `late_start` is gone. A drift that only a loader's restore shows is refused like one at a first check, unless a peer's or its source's record, or a later event, shows a real difference. A skip that no value shows is refused if its log has automatic positions, and all its captured ancestors came in that log's first 10 s. A `pos` of 1 is the writer's word that no event came before.

**Test.** `TestAHealthyRoomThatBeganStoredHasNoSkip`, now with automatic positions, and `TestALoaderShowsNoDriftOfASourceThatBeganStored`. Both were expected to fail before. The judge of real states no longer excuses such a drift, and allows the refusal where one stored state fits every first hash.

**Cost.** A really spoiled snapshot that gives only a hash, or only adds a key, is a suspect in a room with no opening restore and no check: 68 of 26,014 tiny rooms at most.
