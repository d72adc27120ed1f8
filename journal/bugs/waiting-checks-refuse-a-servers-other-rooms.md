# Waiting checks got a server's other rooms refused

**Found by.** A model tester of the fixes to the packages.

**How it showed.** While a library kept throwing after `log.begin` in 30 rooms, a healthy one was `unflushed`.

**Cause.** A regression of [the fix for such events](unended-event-drops-every-check-with-no-gap.md): an answer waited until no check did, and their waits overlapped.

**Fix.** It waits only for checks that a reader asked for, and that were waiting when its question came. The second rule alone wasn't enough.

**Test.** "a check that is asked for during an event follows it, and the answer waits for no later one", which failed without the fix.

**Cost.** None.
