# `rebuild` of a bounded export kept the damage

**Found by:** a model tester of the readers

**How it showed:** The file gave a damaged state with a note, and its source the right one.

**Cause:** What an export leaves out reads as expired, which `rebuild` excuses if it has no bound.

**Fix:** It doesn't in a file that was exported with `--since`.

**Test:** `TestWhatAnExportLeavesOutIsNotTakenForSound` in `internal/cli`.
