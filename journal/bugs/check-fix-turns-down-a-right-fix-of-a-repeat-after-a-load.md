# `--check-fix` turns down a right fix of a repeat after a load

- **Found by** a model tester of the debugger.
- **Showed:** A reducer that remembers ids was "no fix" if the event had first come in a snapshot.
- **Cause:** The repeat was replayed on the old reducer's values.
- **Fix:** The lineage is replayed under the new reducer from the first record to the repeat, across restores. Where the case lacks those records, the recorded values count against a reducer only if it leaves what the old one did.
- **Test:** `TestARepeatIsTriedOnWhatTheFixLeavesInASnapshot` in `internal/debug/casefile`. The tester's script passes.
- **Cost:** The events in between are replayed.
