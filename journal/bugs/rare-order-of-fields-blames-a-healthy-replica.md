# An outcome that few orders of fields give gets a healthy replica blamed

**Status: open.** Found by the model that fixed [a wider bug](sum-of-fields-still-blames-a-healthy-replica.md).

**How it shows.** A reducer gives the recorded outcome in one of the 720 orders of an object's six fields. The replay calls that record wrong.

**Cause,** by reading. Records sort fields, and a replay tries only a sample of the other orders.

**Fixed in part.** A culprit that only the reducer shows is tried in all the orders of up to six fields, and is then only a suspect: `TestAnOutcomeThatOneOrderOfSixFieldsGivesIsOnlyASuspect`, seen to fail without that. It costs up to 720 calls for each such culprit, which is too many for every record.

The same was built for a culprit that the records show too, and [was undone for its cost](plain-culprit-on-a-large-key-takes-minutes.md). `TestAnOutcomeThatOneOrderOfSixFieldsGivesIsDisputed` is expected to fail.

**What else is left.** Whole states and larger objects are only sampled. No search can try all the orders of a large object, and records don't keep the real one.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/debug/replay -run 'TestAnOutcomeThatFewOrdersGiveConvictsNoRecord'`
