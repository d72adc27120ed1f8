# After a seal, `compare --since` passed over the lost records

**Found by:** a model tester of the mending commands

**How it showed:** The room was quiet at the bound. The seal turned a refusal into `reproduced`.

**Cause:** A sealed end was missing only if a saved record lay in the range.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md). A seal with no date may follow any time.

**Test:** `TestReadersRefuseBesideASilentLogUntilItsSealLiesBeforeTheRange` in `internal/capture/node`.

**Cost:** A measure of each room. [The decision's file](../one-gate-for-the-readers.md) has the times.
