# `compare` saw another outcome, and said `reproduced`

**Found by** a model tester of `compare`.

**How it showed.** One of 3,000 like events has two outcomes, at even odds. In 11 of the 15 runs in which the reducer gave the other one, the room was `reproduced`.

**Cause.** `screen.replay` turned a wrong replay into a plain doubt. `examination.decide` replayed the event again, and dropped the doubt if that was right.

**Fix.** A doubt says whether its replay asked for nothing, was no guess, and missed the record. The next replay then has the same input, so if it is right the event has two outcomes. No other replica's replay clears such a doubt. The screen doesn't know how releases up to v0.5 rounded numbers, so for their records the screen's own replay must also come right when it is made again.

**The same mistake elsewhere.** `rebuild` and the sample compared an event's repeats with each other, and not with the replay that they had used. So `rebuild` printed an outcome that came only once. `Replayer.Varies` now holds a keyed replay against one more.

**Cost.** One more replay for each event that is repeated, and up to two for each record of v0.5 whose numbers were rounded.

**Test.** `TestCompareKeepsAnotherOutcomeThatItSawOnce` and `TestARebuildKeepsNoOutcomeThatCameOnlyOnce` in `internal/cli` failed without the fix.
