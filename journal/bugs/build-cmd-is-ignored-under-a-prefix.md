# `--build-cmd` was ignored in the rooms of a `--room-cmd`

**Found by** a model tester of pages and alerts (T8).

**How it showed.** A sweeper with `--room-cmd board/=V2 --build-cmd v3=V3` posted that the replica on v3 had misapplied an event.

**Cause.** A prefix's rooms got no builds' reducers, and nothing said so.

**Fix.** A build's reducer counts in all rooms, as its help says. Two products can share a build's name, such as a commit's, so `PREFIX=BUILD=COMMAND` replaces it under one prefix.

**Cost.** Whoever has such shared names must now give the prefix. The changelog says so.

**Test.** `TestABuildsReducerCountsInEveryRoomUnlessAPrefixHasItsOwn` in `internal/cli`. `TestAnAlertsCommandQuotesNoReducerCommand` had pinned the dropped flag, and now demands it.
