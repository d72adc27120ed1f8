# `diff` and `state` read across an unheard run

**Found by.** A model tester of every promise.

**How it showed.** A replica stayed on a cut-off server and moved on with no restore. `diff` said that equal replicas differ and that unequal ones don't.

**Cause.** Only a seal tore a log for these readers, and not a pause that a silent recorder may have filled.

**Fix.** `scope.Tears` has both. A reader that meets such a pause first asks the recorders, so that a healthy move is answered at once.

**Test.** `TestNoStateIsReadAcrossARunThatMayBeUnheard`, which fails without the fix.

**Cost.** While any recorder is silent, keys from before such a move are unknown until a check. Reading such a room may wait 3 s.
