# `compare` sees another outcome, and says `reproduced` (open)

**Found by** a model tester of `compare`.

**How it shows.** One of 3,000 like events has two outcomes, at even odds. In 11 of the 15 runs in which the reducer gave the other one, the room was `reproduced`.

**Cause,** by reading. `screen.replay` turns a wrong replay into a plain doubt. `examination.decide` replays the event again, and drops the doubt if that is right.

**Tried.** Nothing yet. A doubt could say that its replay was wrong, and one that is then cleared could get `examination.repeat`'s round. To call it a difference at once needs a proof that both replays had the same input, since the second may fetch keys.

**Test.** `TestOpenBugCompareKeepsAnotherOutcomeThatItSawOnce` in `internal/cli` is expected to fail.
