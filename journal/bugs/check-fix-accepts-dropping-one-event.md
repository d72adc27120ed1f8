# `--check-fix` accepted a reducer that drops one event of an `order` split

**Found by.** A model tester of the on-call engineer's commands.

**How it showed.** It said "the fix works".

**Cause.** One event's effect covered for both.

**Fix.** Each event that changed a replica's state must change something under the reducer, from its recorded inputs or from absent keys.

**Test.** `internal/cli/fix_test.go`, `TestAFixMustMendEverySplitOfACase`. It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
