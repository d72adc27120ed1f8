# Lists that are all stale drop two members

**Status: open.** It is what [a fix](second-stale-list-drops-two-members.md) left.

**How it shows.** Both remaining replicas last listed the members before a and b joined. a lists b, runs on without it, and closes. No log is in doubt, though b may have gone on unheard.

**Not fixed.** No list bears a time, so they look like the lists of [a room that shrank](scale-down-refuses-the-room-for-good.md). A time needs a new stored field. In the test's room the report doesn't even have b as behind, so that fix's rule is never asked. Why wasn't traced.

**Test.** `TestListsThatAreAllStaleDropNoJoiner`, expected to fail.
