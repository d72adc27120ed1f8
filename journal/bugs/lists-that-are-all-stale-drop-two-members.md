# Lists that are all stale drop two members

**Status: fixed.** It is what [a fix](second-stale-list-drops-two-members.md) left.

**How it shows.** Both remaining replicas last listed the members before a and b joined. a lists b, runs on without it, and closes. No log is in doubt, though b may have gone on unheard.

**Causes.** `agree` asked only about replicas that were behind, and the stale lists had put b out of use, so that it wasn't. And no list bore a time, so any that had replaced another passed for those of [a room that shrank](scale-down-refuses-the-room-for-good.md).

**Fix.** `agree` asks who has left as a split does. A run [stores where each list was given](../where-a-list-was-given.md), and one that doesn't say drops nobody.

**Tests.** `TestListsThatAreAllStaleDropNoJoiner` for the first cause, and `TestListsThatAllReplacedAnotherMayStillBeStale` for the second. Both failed before.
