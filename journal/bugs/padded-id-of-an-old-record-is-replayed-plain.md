# A padded id of an old record is replayed plain (open)

**Found by** a model tester of [the fix for padded ids](padded-event-id-blames-a-sound-replica.md).

**How it shows.** A host pads its ids, as in `kim:0003`, its reducer uses that text, and v0.6 made the record. The replay doesn't give the record, so a sound replica can be blamed, `compare` says `differs`, and `rebuild` has the plain id. **The fix made this likelier** while a room has records of both releases: only the newer replica's replays fit, where before both missed alike.

**Cause.** v0.6 kept only the id's number.

**What was tried.** d1ecfd36 replayed a record with the padded id that it had stored. That was a guess in a reader, and was undone within minutes: a reducer that pads a plain id itself, for a sort key, got a wrong `rebuild`. It also missed an id inside a longer text. To try a peer's width after a miss is untried.

**Fix, in part.** Where only a replay convicts a record with a plain id, and the witness's record of that event is padded, `bisect` refuses as `undecided`, with the suspect: see `TestAReplayAloneConvictsNoUnmarkedRecordBesideAMarkedOne`. That refusal also hides a later, true fault of the room. `compare`, `rebuild` and a room with only v0.6's records are as before.

**Only the witness counts.** `gate/marks.go` looks at no other peer. A model tester had a and b on v0.6 and c on this release, all healthy, and got `a misapplied`, since b was the witness. In 300 rooms of both releases, that partial fix (5ca31244) made 30 false culprits `undecided`, and 14 right ones too, 11 of them with a reducer that ignores ids. It brought no new false culprit.

**Test.** `TestARecordWithNoMarkOfItsPaddingIsReproducedBesideOneThatHasIt` in `internal/cli`, which is expected to fail.
