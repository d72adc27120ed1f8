# `verify ROOM` passed a log that had lost its end

**Found by:** a model tester of upkeep

**How it showed:** A room was live at a backup. After the restore and a seal, `verify` found nothing missing.

**Cause:** It counted gaps and written-off places, and no sealed or silent end.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md).

**Test:** `TestReadersRefuseBesideASilentLogUntilItsSealLiesBeforeTheRange` in `internal/capture/node`.

**Cost:** `verify ROOM` and `verify --local` exit 3 for a silent or sealed log, and for a member with no log.
