# Eight readers took `serve` past its memory

**Found by.** A model tester of access and of `serve`.

**How it showed.** Eight requests for one report of 1.3 GB each passed 4 GiB in seconds.

**Cause.** Turns count questions, and nobody knows beforehand what one takes.

**Fix.** Past half of its memory only one question goes on. The others drop their work, and begin again one at a time. Sharing out the caches was not tried: they lie in three packages, and are not all that a question holds.

**Test.** `TestWhileMemoryIsShortOneQuestionGoesOnAndAllAreAnswered`. It failed without the fix, and the script now passes.

**Cost.** While memory is short, even small questions wait, and may reach their timeout. One question is still as large as it is in `bisect`.
