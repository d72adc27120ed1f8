# A minute of 403 shattered one page into dozens

**Found by** a model tester of the sweeper's fixes.

**How it showed.** After 55 seconds of 403, one deploy's 200 splits came as 67 messages.

**Cause.** Each refusal halved the post, and nothing undid that.

**Fix.** After one small post the rest of the group is tried whole. Only if that is refused too does it go in small parts.

**Test.** `TestAGroupIsPostedWholeOnceItsReceiverStopsRefusingEverything`.

**Cost.** A receiver with a real limit gets one more call that it refuses, and the later parts one retry later.
