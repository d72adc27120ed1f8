# `compare` passed a silent log that had no saved record

**Found by:** a model tester of overload

**How it showed:** A server was cut off after it opened a log, and then misapplied an event. The room was `reproduced`.

**Cause:** A silent tail was missing only if a saved record lay in the range.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md).

**Test:** `TestCompareRefusesBesideASilentLogWithNoRecord` in `internal/capture/node`.

**Cost:** A measure of each room. [The decision's file](../one-gate-for-the-readers.md) has the times.
