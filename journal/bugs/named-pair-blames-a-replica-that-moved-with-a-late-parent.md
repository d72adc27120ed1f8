# A named pair blames a replica that moved while a parent was late

Status: fixed

**Found by.** A model tester of the fixes to verdicts and ranges.

**How it showed.** The whole room agreed, and `bisect ROOM a b` named a lasting skip on `b`, whose heir's restore had no `except`. With `--since`, 9c810b3 agreed, so that part is a regression of [a fix](named-replica-that-has-moved-passes-for-healed.md) for a false `agree`.

**Cause.** A claimed parent is sought only under a bound, or on compared lineages. `followHeirs` then takes the split's absence from its wider pass for lasting.

**Fix.** [One search](bound-before-a-claimed-late-parent-exits-2.md) follows the replica, whether or not its heir is compared. So does the wait for a parent in flight, and a gap or a silent end in that heir's log refuses the skip.

**Test.** `TestANamedReplicaThatMovedWithALateParent` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** A query that names a replica with a real skip reads the log of an heir whose cut claims the event.
