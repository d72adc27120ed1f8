# A file from `export --since` refused a quiet room's skip for good

**Found by:** a model tester of backups and exports

**How it showed:** The cluster named the skip, and the file said `unflushed`.

**Cause:** Overdue holes were noted only with neither bound.

**Fix:** They are whenever there is no `--until`.

**Test:** `TestAnExportWithAStartNamesAQuietRoomsSkip` in `internal/capture/node`.

**Cost:** Such an export waits up to 10 s for a young hole, as one with no bounds does.
