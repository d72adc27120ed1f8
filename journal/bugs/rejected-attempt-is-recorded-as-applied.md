# An event that its reducer rejected was recorded as applied

**Found by** a model tester of hosts. A healthy room split, or was refused as `reducer`.

**Cause.** `Log.apply` recorded in a `finally`, and had put the event in the cut beforehand.

**Fix.** An event joins the cut as it ends. One that threw `Rejected` and changed nothing is held back, and is void if its id comes again. Any other throw is still recorded, since leaving it out would be a false skip. A first fix never recorded it, which [hid a split](event-rejected-by-one-build-gets-agree.md) and [made loads gaps](rejected-events-make-every-load-a-gap.md).

**Test.** The Node package's `rejected.test.ts`.

**Cost and what is left.** Still open: a snapshot or a close records a held event that has its parents, so a healthy room splits if the id is used again after that. The test "an event that was rejected and changed nothing is no event, also after a snapshot" shows it, and is marked `todo`. The first fix passed that test. A whole fix needs a mark on the record, by which readers void it.
