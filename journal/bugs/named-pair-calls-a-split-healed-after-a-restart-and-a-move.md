# A named pair's split passes for healed after a restart and a move with no `from`

Status: open

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** The wrong replica restarted and then moved, with no event between. `bisect ROOM a b` called its lasting split healed, and agreed with `--since`.

**Cause.** By reading, the heir is linked to the life before the restart, and `followHeirs` looks only at the heirs of a log's last life.

**Fix.** None was tried.

**Test.** `TestOpenBugANamedReplicaThatRestartsAndMovesWithNoFrom` in `internal/cli`, which is expected to fail.

**Cost.** None known.
