# `rebuild --since` undid an earlier mend

**Found by:** a model tester of the readers

**How it showed:** A room was mended, unloaded with no further event, and loaded after the bound with no `from`. The old damage came back.

**Cause:** The two loads had one state, and the earlier was linked to the later. So only the damaged life was left to stand in for the later one's source.

**Fix:** A load is vouched for if its very state was loaded before the bound. Of several stand-ins, one with that state is taken, or else the latest.

**Test:** `TestARebuildSinceAMendKeepsIt` in `internal/cli`.
