# A fork agreed once one side had rotted

**Found by** a model tester that reproduced the project's known issues.

**How it showed.** Two writers gave six positions other content. One side then rotted on the nodes that answered, and the room agreed.

**Cause.** Runs were compared only where both could be read, so the fork looked like a run that was recorded again.

**Fix.** The hashes before and after a damaged stretch are still known. The other run's records are chained from the first, and must give the second.

**Test.** `TestAForkShowsThoughOneSideHasRotted` in `internal/capture/node`.

**Cost.** Each head reads such a stretch until it is mended. A stretch that the other run covers only in part isn't checked: the rest of it is refused as damage.
