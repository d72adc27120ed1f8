# Guesses counted against the reducer

**Found by.** A model tester.

**How it showed.** A right Node reducer was refused as `reducer` beside events with shared objects.

**Cause.** Its trial took an answer that can only confirm a record for a throw.

**Fix.** Such a guess is no failure.

**Test.** "replays that can't see the sharing don't count against the reducer".
