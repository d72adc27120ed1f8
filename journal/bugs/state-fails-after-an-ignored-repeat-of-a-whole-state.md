# `state` failed after an ignored repeat of a whole state

**Found by** a model tester of this round's fixes.

**How it showed.** It exited 2 on a healthy log whose last record was a repeat that changed nothing.

**Cause.** The state after a record was known only if the reducer reproduced that.

**Fix.** After an event that the replica ignored, it is the state before it.

**Test.** `TestTheStateAfterAnIgnoredEventIsTheOneBeforeIt`. It fails without the change. The tester's script passes.

**Cost and what is left.** None known.
