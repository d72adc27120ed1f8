# `compare` said `differs` of a sound room, if the candidate read a further key

**Found by:** a model tester of the mending commands, and one of reports

**How it showed:** A candidate read a flag that no room had set. Every room differed at its first event.

**Cause:** One flag stood for both a read and a write of another key, and a replay that had lacked a key was held against the record all the same.

**Fix:** Such a replay is unknown until `Replayer.Fetch` has given it the replica's value. If no saved record has that, the room is `undecided`.

**Test:** `TestAKeyThatOnlyTheCandidateReadsIsFetched` in `internal/cli`.

**Cost:** Those events are replayed twice, and the second time not in a batch.
