# `rebuild` began at a changed load with no source, past recorded damage

**Found by:** a model tester of the mending commands

**How it showed:** A pod loaded and migrated a damaged snapshot, with no `from`. Its state was taken as sound.

**Cause:** Any restore with no source was.

**Fix:** Another lineage with the same events stands in for the source. With none, the other lineages' records of those events must reproduce, and none may show another state at that cut. See [where a rebuild may begin](../where-a-rebuild-may-begin.md).

**Test:** `TestRebuild` in `internal/cli`, and `TestMendingGivesTheSoundStateOrRefuses` in `internal/lab/truth`.

**Cost:** Those records are replayed. Two openings that differ at one cut refuse both lineages, until `--since` says which was sound.
