# A page of the week's benchmark names neither a lasting split nor a missing event

Status: fixed

**Found by.** The closing run of `splitpoint bench week`, on a new seed.

**How it showed.** One page of 767 named nothing that lasts, though one of its two states lacked an event. That happened in two runs of three, and in the one run on d583ae0.

**Cause.** The parent arrived while the query waited. That excused the skip, but `behind` read the older head, and took the hole for an event that the state had.

**Fix.** A page lists under `behind` every event that one state lacks and no split names, also one that arrives during the wait.

**Test.** `TestAPageListsAParentThatArrivesWhileItWaits` in `internal/debug/verdict`.

**Cost.** None known.
