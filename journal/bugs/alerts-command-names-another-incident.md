# An alert's command is refused, or names another incident

**Found by** a model tester of a fleet.

**How it showed.** The sweepers had a `--reducer-cmd`, and a room had two incidents. The second one's alert gave `splitpoint bisect r`, which was refused as `reducer`, with the first as its lead.

**Cause.** By reading, the command is made from the room alone, without the incident or the reducer.

**Fix.** The command has `--incident` and the room's reducer flags. `bisect` proves that split beside the earliest, and leads with it. [The options](../naming-an-incident.md)

**Test.** `internal/cli/incident_test.go`, and `TestUpPassesATemplateAndHeadersOn` for the command. The find's script passes.
