# A Go reducer's sweeper can replay nothing if a flag comes before `sweeper`

**Found by.** A model tester of the connectors' fixes.

**How it showed.** `app --cluster FILE sweeper` started, but every replay failed.

**Cause.** The copies that run the reducer were given all that came before `sweeper`, flags included.

**Fix.** They get only the words before the first flag.

**Test.** `TestAGoReducersSweeperTakesFlagsBeforeItsCommand` in `internal/cluster/launch`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
