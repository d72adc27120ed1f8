# `compare` passed a room whose records a restore of all nodes had lost

**Found by:** a model tester of upkeep

**How it showed:** It said `differs` before the restore, and `reproduced` after it.

**Cause:** The place that the restore wrote off became a note, which `compare` dropped.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md).

**Test:** `TestCompareRefusesWhatARestoreOfAllNodesMayHaveLost` in `internal/capture/node`.

**Cost:** A measure of each room. [The decision's file](../one-gate-for-the-readers.md) has the times.
