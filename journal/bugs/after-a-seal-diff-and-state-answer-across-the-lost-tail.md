# After a seal, `diff` and `state` answered across the lost tail

**Found by** a model tester of the debugger.

**Cause.** A seal leaves no gap in the log, and readers looked only for gaps.

**Fix.** `scope.Tears` lists such places. `state` and `diff` stop at one unless a hash follows it, `show` says `unknown`, and `history` marks no omission. `rooms` gives the reason `gap`. `replicas` still lists nothing there.

**Test.** `TestNoReaderAnswersAcrossTheEndOfASealedRun`, `TestARoomThatGoesOnFromASealedRunIsNotWhole`, seen to fail without the fix.

**Cost.** They also refuse where nothing was lost, until the next check.
