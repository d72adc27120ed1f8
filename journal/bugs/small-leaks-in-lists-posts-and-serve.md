# Five small faults of lists, posts and `serve`

**Found by.** Model testers, as leads.

**How it showed.** With no sweeper, a listed split's keys outlived retention. A retried post had a stale `healed`. `splits --since` left out a split of that very second. A copied cookie never expired. Any number of large answers could wait for slow readers.

**Cause.** Only sweepers aged a notice. A queued post wasn't updated. A finding has whole seconds. The cookie's value was constant. An answer was sent after its turn.

**Fix.** A node strips a notice that is a retention old. The post follows the list. The filter drops the fraction. The cookie has a signed expiry. Answers of over 1 MiB share 256 MiB, and past that get a 503.

**Test.** `TestWithNoSweeperAListedKeyStillExpires`, `TestARetriedPostSaysThatItsSplitHasHealed`, `TestSinceTheTimeInASplitsReportListsIt`, `TestACopyOfACookieExpiresToo`, `TestSlowReadersHoldOnlySoManyBytes`

**Cost.** Readers sign in again after the upgrade.
