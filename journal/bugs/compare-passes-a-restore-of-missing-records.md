# `compare` passed a room whose restore named missing records

**Found by:** a model tester of the mending commands

**How it showed:** A dead server's snapshot held the damage, and its records never came.

**Cause:** It looked at each log alone, and never asked where a restore came from.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md).

**Test:** `TestNoReaderVouchesForARangeThatAVerdictRefuses` in `internal/lab/truth`.

**Cost:** A measure of each room. [The decision's file](../one-gate-for-the-readers.md) has the times.
