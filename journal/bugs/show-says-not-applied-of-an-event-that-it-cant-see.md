# `show` said "not applied" of an event that it couldn't see

**Found by** a model tester of the debugger.

**Cause.** It allowed only for kept gaps and open tails.

**Fix.** It asks whether the lineage began late or follows a gap, and then says `unknown`.

**Test.** `TestAnEventThatALogCannotShowHasAnUnknownFate`, seen to fail without the fix.

**Cost.** It traces the lineages whenever a replica lacks the event.
