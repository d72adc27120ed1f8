# A named pair blames a replica that moved while a parent was late

Status: open

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** The whole room agreed, and `bisect ROOM a b` named a lasting skip on `b`, whose heir's restore had no `except`. With `--since`, 9c810b3 agreed, so that part is a regression of [a fix](named-replica-that-has-moved-passes-for-healed.md) for a false `agree`.

**Cause.** A claimed parent is sought only under a bound, or on compared lineages. `followHeirs` then takes the split's absence from its wider pass for lasting.

**Fix.** None was tried.

**Test.** `TestOpenBugANamedReplicaThatMovedWithALateParent` in `internal/cli`, which is expected to fail.

**Cost.** None known.
