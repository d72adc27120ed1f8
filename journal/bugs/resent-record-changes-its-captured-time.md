# A resent record's `captured` time changes

**Status: a limit.** Found by a model tester's checker, with restarting recorders.

**How it shows.** Two runs save one position, whose line has no `time`. Once the earlier run's copy arrives, `cat` prints its stamp in place of the later one's.

**Cause.** Each recorder stamps its own copy, and readers take the earliest run's.

**Why it stays.** The second recorder can't know of the first one's unsent stamp, and both are true times of capture. Either copy may arrive first, so any rule that picks by run changes the stamp in one of the two orders, and nodes don't agree on the order of arrival. Content and hashes don't change.

**What is said.** The manual defines `captured` as the stamp of the earliest run that has arrived: `TestARecordThatTwoRunsGiveHasTheStampOfTheEarliestThatHasArrived`.
