# An event that the bad build dropped was `reproduced`, and never rebuilt

**Found by:** a model tester of the mending commands, and one of reports

**How it showed:** A bad build returned before it touched a key, so its record listed none. `compare` passed the room, and `rebuild` printed a state without the event under a cut that claimed it. In a trial with 1,300 rooms, 137 of 219 damaged ones stayed wrong.

**Cause:** What a reducer said of other keys rode on each key's value, so a record with no keys lost it.

**Fix:** A replay has one `replay.Result`. `Replayer.Fetch` gives the event the keys that it asks for, from the replica's records in `compare` and from the rebuilt state in `rebuild`, until it asks for none. `kv` names the key that it lacks.

**Test:** `TestAnEventThatABuildDroppedIsFoundAndRebuilt` in `internal/cli`, and `TestMendingGivesTheSoundStateOrRefuses` in `internal/lab/truth`.

**Cost:** One more replay for such an event, and a read of its replica's state. A rejection of a record with no keys now counts against it, as it did for any other.
