# Newcomer on a cut off server gets agree

**Found by** a model tester of the documented limits.

**How it showed.** A live room got `agree` over the split of a replica that had joined on a server which was cut off.

**Cause.** Unknown runs were sought only in logs that exist.

**Fix.** With no list of members and no replicas named, any silence refuses an agreement that reaches a log's end. An `--until` inside all the logs is still answered.

**Test.** `TestANewcomerMayHaveJoinedARoomWithNoListOnASilentRecorder`, which fails without the fix. The tester's script passes.

**Cost.** Such rooms get a bare `agree` only while no recorder is silent. See [the rule](../missing-runs.md).
