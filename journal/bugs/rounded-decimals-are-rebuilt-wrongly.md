# Decimals that the recorder rounded were rebuilt wrongly

**Found by** a model tester of the clients and the readers.

**How it showed.** A ledger adds decimals of 17 digits on two healthy replicas, with no `--exact-decimals`. `compare` said `differs`, and `rebuild` exited 0 with another balance.

**Cause.** The recorder stores such a decimal as its double's shortest form. Only verdicts asked whether that may explain a replay's miss.

**Fix.** `compare` and `rebuild` ask too, and refuse a replay that misses only last digits. A model tester then showed that this also refused damaged digits in a text, such as `"2134"` for `"02134"`, so texts must now be equal (`TestDigitsInATextAreNeverTakenForRounded`). Whole numbers that differ by a part in 10^13, beside a long double, are still refused.

**Cost.** One more replay of each wrong record that has a long number. A build that really changes only the last digits of doubles is now refused, where it was `differs`, and its rooms can't be rebuilt. `bisect` already left those `undecided`.

**Fixed later: a flag that is given late.** The next run's opening restore has the exact value. `rebuild` took that for a change that no event made, left it out with a note, and went on from the rounded one. It now follows each record's rule for decimals. While the state rests on records of two rules, it refuses a change that no event made if the value has a long number, or if only a hash shows it. The refusal offers the `--since` that starts from that restore. To load the restore by itself would be wrong where an earlier event was mended from rounded values.

That costs a refusal where a long number really drifted at such a change of rule.

A model tester then showed refusals in a room with no fraction at all. The long number must now have a fraction or pass 64 bits, and a hash counts only once some value has had a point.

**Test.** `TestAReplayOnDecimalsThatMayBeRoundedIsNeitherADifferenceNorAState` and `TestRebuildSetsNoExactLoadAsideForARoundedDecimal` in `internal/cli` failed without the fixes. The second replaces a test that was expected to fail, and asked for the exact balance with no `--since`.
