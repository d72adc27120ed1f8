# A page of the week's benchmark names neither a lasting split nor a missing event

Status: open

**Found by.** The closing run of `splitpoint bench week`, on a new seed.

**How it showed.** One page of 767 named nothing that lasts, though one of its two states lacked an event. That happened in two runs of three, and in the one run on d583ae0.

**Cause.** Not traced. The replica applied the event 0.6 s after the page's state. An export that was made afterwards rightly answers `behind`, with that event, so it may be the wait for a parent in flight that takes it off the list.

**Fix.** None was tried, for lack of time.

**Test.** `splitpoint bench week --seed 41 --names stable`, which should exit 0.

**Cost.** None known.
