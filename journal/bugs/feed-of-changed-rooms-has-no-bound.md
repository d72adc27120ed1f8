# The list of changed rooms had no bound

Status: fixed

**Found by:** a model that reread the node.

**How it showed:** In a test, a reader that had been away while 20,000 rooms with long names changed got all 80 MB at once. Past 256 MB no reply can be sent, so that peer's repair, or that sweeper, would fail at each try.

**Cause:** The feed was bounded in rooms, at two million, and a reading not at all.

**Fix:** The feed keeps at most 128 MB of names. A reading of over 32 MB counts as one whose cursor is too old, so its caller gets all the rooms, a page at a time.

**Test:** `TestTheFeedOfManyLongNamesStaysSmall` in `internal/capture/store`.

**Cost:** A peer or a sweeper that is half a million rooms behind compares all rooms once.

**What failed on the way:** Nothing.
