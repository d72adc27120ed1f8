# Two prints of one double convicted a replica

**Found by** a model tester of reports (T9), and by the trial of printers in [printed doubles](../printed-doubles.md) (B26).

**How it showed.** RapidJSON 1.1.0 beside another printer split a healthy room. So did `36028797018963992` beside `36028797018963992.0`, which is stored as that double's shortest form, `36028797018963990`.

**Cause.** Two texts were taken as two numbers, though a record didn't say whether its numbers are doubles.

**Fix.** A split whose records differ only in numbers that may be one double is `undecided`, and a replay that misses its record only so is unknown. Runs that [say that they have exact decimals](exact-decimals-that-look-printed-agree.md) are still convicted.

**Cost.** Without that word, a real fault in the 17th digit is only a suspect. A healthy room of two such printers is refused, [also where a point showed that the number is a double](whole-double-differs-from-itself-with-a-point.md).

**Test.** `TestOnlyExactRunsAreConvictedOnNumbersThatMayBeOneDouble` in `internal/cli`. It replaces `TestADecimalThatNoPrinterGivesStaysExact`, which demanded the conviction of a run that doesn't say. So did one step of `TestDecimalsThatAnOlderRecorderRoundedAreNoSplit`, which now demands it of an exact run.
