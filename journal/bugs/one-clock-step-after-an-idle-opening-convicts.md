# A clock's step after an idle opening convicted a late parent

**Found by** a model tester of [the first fix](one-clock-step-convicts-a-late-parent-on-a-page.md).

**How it showed.** A replica takes 12 s to load. Its clock is 15 s slow, and is set while a parent is late. Two hashes named a skip.

**Cause.** The idle time hid the clock's error, so the log passed for one with an old hole.

**Fix.** Where few records age a hole, a peer's record of the event must be as old.

**Test.** `TestAClockThatIsSetAfterASlowLoadProvesNoSkipOnAPage`, seen to fail without the fix, and the tester's script.

**Not covered,** by reading: a peer whose clock has the same hidden error.
