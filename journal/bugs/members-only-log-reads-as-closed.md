# A pipe that ended after a `members` line closed that replica's empty log

**Found by:** a model tester of the clients

**How it showed:** A refusal for the replica that was never captured turned into `agree`.

**Cause:** A run that added nothing was closed, to leave the log as it was found, also where there was no log.

**Fix:** It is closed only if the log has records. Live input that ends with no `end` line also leaves open a closed log of which it has only listed the members.

**Test:** `TestALogWithOnlyMembersIsNotClosed` in `recorder`. `TestLiveInputThatMayHaveLostALineReopensAClosedLog` in `internal/cli`.

**Cost:** Piping a lone `members` line into `record` now takes `{"end":true}` or `--complete` to leave a closed log closed.

**What failed on the way:** Nothing.
