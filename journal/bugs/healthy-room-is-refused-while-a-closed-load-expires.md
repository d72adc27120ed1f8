# A healthy room was refused while a closed log expired

**Found by** a model tester of questions and alerts.

**How it showed.** A replica closed one event behind. Once that event had expired, and its last check hadn't, the room was refused as `expired`.

**Cause.** Every lineage in use needed a match within the range.

**Fix.** A closed log with only checks left needs none, unless it is named or fewer than two others remain.

**Test.** `TestAClosedLogWithNoRetainedEventNeedsNoMatch`. It fails without the change. The tester's script passes.

**Cost and what is left.** None known.
