# A command that doesn't flush costs ten seconds after each long answer

**Found by.** A model tester of the connectors' fixes.

**How it showed.** With a command that doesn't flush, each short answer after a long one took 10 s.

**Cause.** A long answer overflows the buffer and earned trust, which [I had raised](slow-starting-reducer-gets-a-process-per-event.md) to half the timeout.

**Fix.** Trust is two seconds again, plus twice what a closed copy has taken.

**Test.** `TestAnAnswerThatOverflowsABufferEarnsLittleTrust` in `reducer/process`. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
