# `rebuild` counts a replica and its new name as two, and prints a garbled state

**Found by.** A model tester of the day's fixes.

**How it showed.** Of two replicas one garbled a payload, and moved to a new name that got the event again. `rebuild` of it printed the garbled state with no note. So it did if the only true record lay in a part of the same log that the replica had gone back from.

**Cause.** [The hearing of payloads](rebuild-keeps-a-garbled-payload.md) gave one voice to each log. So a former name seconded the later one, and a log couldn't speak against itself.

**Fix.** A log that has loaded the snapshot of one that no longer runs may be its new name, and neither seconds the other. Any record with another payload counts against the path, once for each log.

**Test.** `TestAReplicaDoesNotSecondItsOwnPayloadInARebuild` in `internal/cli`. Both cases failed without the fix, and the find's script now passes.

**Cost.** A join from a replica that has since stopped can't be told from a move. Two sound replicas that are linked so don't outvote a garbled third, and it takes a `--since` past the event.

**What it leaves.** Only saved records are heard. A payload that no other log has yet is taken as it is.
