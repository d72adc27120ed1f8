# Status said whole while repair rested

**Found by** a model tester, on real processes.

**How it showed.** It exited 0 while records had lacked their third copy for many seconds.

**Cause.** It took comparisons that were up to three minutes old.

**Fix.** Before it says whole, it waits up to a minute for comparisons that began after the question.

**Test.** `TestTheClusterIsNotCalledWholeWhileRepairRests`. It fails without the fix, and the tester's script no longer shows the bug.

**Cost, and what is left.** Each `status` costs a round of repair, and at capacity may exit 3.
