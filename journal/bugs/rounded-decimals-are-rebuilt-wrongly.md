# Decimals that the recorder rounded are rebuilt wrongly (open)

Status: fixed in part.

**Found by** a model tester of the clients and the readers.

**How it showed.** A ledger adds decimals of 17 digits on two healthy replicas, with no `--exact-decimals`. `compare` said `differs`, and `rebuild` exited 0 with another balance.

**Cause.** The recorder stores such a decimal as its double's shortest form. Only verdicts asked whether that may explain a replay's miss.

**Fix.** `compare` and `rebuild` ask too, and refuse a replay that misses only last digits. A model tester then showed that this also refused damaged digits in a text, such as `"2134"` for `"02134"`, so texts must now be equal (`TestDigitsInATextAreNeverTakenForRounded`). Whole numbers that differ by a part in 10^13, beside a long double, are still refused.

**Cost.** One more replay of each wrong record that has a long number. A build that really changes only the last digits of doubles is now refused, where it was `differs`, and its rooms can't be rebuilt. `bisect` already left those `undecided`.

**What is open.** If the flag is given later, the next run's opening restore has the exact value. `rebuild` takes that for a change that no event made, leaves it out with a note, and goes on from the rounded one. It would have to prefer a restore that differs from its state only by rounding. That wasn't tried.

**Test.** `TestAReplayOnDecimalsThatMayBeRoundedIsNeitherADifferenceNorAState` in `internal/cli` failed without the fix. `TestOpenBugRebuildKeepsAnExactLoadOfARoundedDecimal` is expected to fail, and the script still shows for that room.
