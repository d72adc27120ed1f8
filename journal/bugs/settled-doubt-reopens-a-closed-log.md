# A doubt that another server had settled left the log open at its next empty load

Status: fixed

**Found by** a model tester of the fixes to the nodes.

**How it showed.** After a torn line, a log went on and closed under another `record`. When the first one loaded and unloaded it with no event, the room was refused.

**Cause.** [A doubt that passes to later runs](second-end-line-closes-a-log-in-doubt.md) kept no position.

**Fix.** It keeps where the log ended, and is over once a run finds the log further on.

**Test.** `TestADoubtEndsWhenTheLogGoesOnElsewhere` in `internal/capture/node`.

**Cost.** None.
