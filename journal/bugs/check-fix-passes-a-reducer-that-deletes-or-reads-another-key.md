# `--check-fix` passes a reducer that deletes or reads another key

- **Found by** a model tester of the debugger.
- **Showed:** A case passed a reducer that still splits the room by deleting or reading a key that the records don't list.
- **Cause:** Only writes of a value to such a key were watched.
- **Fix:** `Event.Reached` reports reads and deletions too. `Beyond` was left alone, since verdicts would refuse more. A reducer that doesn't vouch for its keys is replayed again beside all the keys that the case knows.
- **Test:** `TestAFixThatReadsOrDeletesAnotherKeyIsUnknown`, `TestAFixThatReadsAnotherKeyUnseenIsUnknown` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** A reducer that changes whatever keys it is given gets exit 2 unless it vouches. A command's silent read of a key that is in no record of the case is still unseen.
