# A whole state with no hash was ignored, so `state` was wrong and `bisect` agreed

**Found by** a model tester of the debugger.

**Cause.** Readers looked only for records with a hash.

**Fix.** `state` prints it, and `diff` compares the states themselves. `bisect` refuses if it is a log's last word and replay gives another state.

**Test.** `TestAWholeStateWithNoHashIsRead`, `TestALastStateWithNoHashIsHeldToItsEvents`, seen to fail without the fix.

**Cost.** A product whose equal states have unequal texts must give hashes to get `agree`. Such a state isn't compared if replay can't reach it.
