# A late log that begins at `"pos":1` convicts a healthy replica

**Status: a limit,** which the report's first lines state. Found by a model that read the tests against the contract.

**How it shows.** A replica had one event before its log began, and the log has numbered positions and no opening restore. If that event came ahead of its parent, the replica is named for skipping it. If no log ever mentions it, its value is named as a drift. Points 15 and 24 ask for a refusal.

**Cause.** A real skip or drift leaves the very same records, and `"pos":1` is taken as the writer's word that nothing came before.

**What was tried.** Numbered logs were doubted as those with automatic positions are. Of 20 generated rooms with a run of real skips, 8 were then refused, so it was dropped. Nothing was built for the drift: it would refuse every key that first appears by a drift in a log with no check. No rule can tell the two pasts apart. An opening restore does.

**What the report says.** `pos` is the place in the apply order, so the late writer's first line is false, and nothing can check it. The culprit has `assumes_start`, and the first lines say that it takes the writer's word.

**Test.** `TestNoEventPrecedesAFirstPositionThatIsGivenByNumber` demands that in both pasts, in place of an expected failure in one.
