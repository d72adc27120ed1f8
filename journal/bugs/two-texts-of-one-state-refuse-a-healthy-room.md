# Two texts of one whole state refused a healthy room

**Found by** a model tester of the fixes to regressions.

**Cause.** Last states with no hash were compared as texts, so a set in two orders differed.

**Fix.** They are one state if the last event gives both one hash, and erases none of their differences.

**Test.** `TestTwoTextsOfALastStateAgreeOnlyIfItsHashIgnoresTheDifference`.

**Cost.** Two replays. A reducer that itself sorts the set still leaves the room refused, since that looks like an overwrite.
