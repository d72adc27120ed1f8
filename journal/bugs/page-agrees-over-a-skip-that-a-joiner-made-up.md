# A page and `--until` agree over a member's skip that a joiner made up

Status: fixed

**Found by.** A model tester of the fixes to verdicts.

**How it showed.** A listed member skipped an event for good. A joiner loaded its last state and got the event. Plain `bisect` named the skip, and a page and `--until` agreed.

**Cause.** In a range that ends early the search for a late parent followed any copy of a closed log, since who is in use there says nothing of who moved later.

**Fix.** It doesn't leave a log whose replica the others' last `members` lines still list.

**Test.** `TestAJoinerMakesUpNoSkipOfAMemberThatStays` in `internal/cli` fails without the fix. The find's script passes.

**Cost.** None known.
