# A paused reducer was called nondeterministic

**Found by** a model tester of the Redux package's fix (X10).

**How it showed.** One copy of the Redux reducer command was stopped for 6 s during a culprit's repeats. The split was `disputed` and `nondeterministic`, and its faulty replica wasn't named.

**Cause.** That command now gives a replay up after 5 s, and answers `beyond` with no change. The repeats took that for a second outcome.

**Fix.** A repeat that answers `beyond` is made again, and only the second answer counts.

**Cost.** Twice the repeats for an event that always goes beyond its keys. A copy that gives up twice in a row still counts as varying.

**Test.** `TestARepeatThatIsGivenUpIsNoSecondOutcome` in `internal/debug/verdict`.
