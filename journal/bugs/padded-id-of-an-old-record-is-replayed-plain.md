# A padded id of an old record is replayed plain (open)

**Found by** reading, after [the fix for padded ids](padded-event-id-blames-a-sound-replica.md).

**How it shows.** A host pads its ids, as in `kim:0003`, and v0.6 recorded an event whose reducer compares that text but doesn't store it. The replay may not give the record, so a sound replica can be blamed, and `compare` can say `differs`.

**Cause.** v0.6 kept only the id's number. The padding is known from a later record's mark, or from an id that the event stores.

**What was tried.** Those two. A third way, to try the width that a peer's record of the same event has, would only help while a room has both releases.

**Test.** `TestARecordWithNoMarkThatOnlyComparesItsPaddedIDIsReproduced` in `internal/cli`, which is expected to fail.
