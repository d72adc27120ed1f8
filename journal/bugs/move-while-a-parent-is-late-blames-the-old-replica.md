# A move while a parent is late blames the old replica

Status: fixed

**Found by** a model tester of the core.

**How it showed.** Two `set`s of one key reached a replica in reverse order, and it moved between them. The old name was blamed for `skipped`. With the heir left out of the query, two `add`s did it too.

**Cause.** The skip healed at a match before its lane was retired, and only retired lanes were held against their heirs. An heir that wasn't compared was never looked at.

**Fix.** [The rule for a rollback](crash-while-a-parent-is-late-blames-a-healthy-replica.md), which doesn't ask where the incident closed or whether the heir is compared.

**Test.** `TestAParentThatComesAfterAMoveIsNoSkip` in `internal/debug/verdict` fails without the fix. The find's script passes.

**Cost.** A query with `--until` or two hashes that meets a skip, which a later restore's cut claims, reads the rest of that log for the event.

**What failed on the way.** Cuts can't show the event come if the restore claims it, with no `except`, so past a bound the records are read (`TestABoundMakesNoSkipOfAParentThatARestartClaims`, and seed 7000022 of the campaign). With no bound, such an heir is heard only if it is compared. An export with `--until` doesn't keep those records.
