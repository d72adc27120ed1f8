# An event that its reducer rejected was recorded as applied

**Found by** a model tester of hosts. A healthy room split, or was refused as `reducer`.

**Cause.** `Log.apply` recorded in a `finally`, and had put the event in the cut beforehand.

**Fix.** An event joins the cut as it ends. One that threw `Rejected` and changed nothing is held back, and is void if its id comes again. Any other throw is still recorded, since leaving it out would be a false skip. A first fix never recorded it, which [hid a split](event-rejected-by-one-build-gets-agree.md) and [made loads gaps](rejected-events-make-every-load-a-gap.md).

**Test.** The Node package's `rejected.test.ts`.

**A later fix.** A snapshot, a restore or a close records a held event, so a healthy room split if its id was used again after that. The log and its provenance now keep the last 100 such ids, and using one again leaves a gap and calls `onError`. The test is "an id that is used again once its rejection is recorded leaves a gap", which failed without that.

**With no provenance.** Such a log can't know of the id, and the room was called split. The gate now refuses a `content` split as `undecided` if one record is a rejection that a restore or a close follows, before any change or descendant. A real split of that shape is refused too, with its suspect. The test is "an id that is used again after a load with no provenance is no split, ...", which failed without that.

**What is left.** That healthy room is refused. "an event that was rejected and changed nothing is no event, also after a snapshot" shows that, and is marked as an open bug. A rollback before the second use was tried, and readers still named the first record. A whole fix needs a mark on the record, by which all readers void it.
