# An outcome that few orders of fields give gets a healthy replica blamed

Status: fixed, with a limit.

**Found** by the model that fixed [a wider bug](sum-of-fields-still-blames-a-healthy-replica.md).

**How it shows.** A reducer gives the recorded outcome in one of the 720 orders of an object's six fields. The replay calls that record wrong.

**Cause,** by reading. Records sort fields, and a replay tries only a sample of the other orders.

**Fix.** A culprit that only the reducer shows is tried in all the orders of up to six fields, and is then only a suspect: `TestAnOutcomeThatOneOrderOfSixFieldsGivesIsOnlyASuspect`, seen to fail without that. It costs up to 720 calls for each such culprit, which is too many for every record.

The same for a culprit that the records show too [was once undone for its cost](plain-culprit-on-a-large-key-takes-minutes.md). It is back for records of up to 4 KiB, outside the sweeper, and such a split is then `disputed`: `TestAnOutcomeThatOneOrderOfSixFieldsGivesIsDisputed`, which failed before.

**The Node package now records the order,** in the [form](../the-form-of-inputs.md) of an event's inputs, and its reducer command puts it back. The tests are "an outcome that one order in millions gives is reproduced, and its replica isn't blamed" and "sound replicas that hold fields in two orders are disputed, whichever has the rare one", which both failed without that.

**The limit.** Other writers' records, and the Node package's of v0.6, don't keep the order. Their larger records, whole states, larger objects and the sweeper's witnessed splits are only sampled, so the manual has such reducers sort. The test that asked every single replay to try all orders, `TestAnOutcomeThatFewOrdersGiveConvictsNoRecord`, is gone: that would cost 720 calls for each record that differs.
