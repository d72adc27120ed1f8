# An older release started on upgraded data, and threw its records away

**Found by:** a model tester of the operator's tools

**How it showed:** After an upgrade and a crash, the previous program started on the nodes' folders. It took the log's newer packs for invalid ones, and trimmed them. `bisect` then agreed.

**Cause:** Packs and claims had new versions, and the index, whose version is the only one that a start checks, did not. Replay and `mergeClaims` passed over what they couldn't decode.

**Fix:** The index is at version 3, which is flushed before the first commit, so older programs refuse the folder. Version 2 still opens. Replay stops at a pack or a claim of a later version. A sender's pack of a later version is refused before it is logged, or it would stop every start.

**Test:** `TestAnOlderIndexHasThisVersionBeforeTheFirstCommit` and `TestWhatALaterReleaseLoggedStopsTheStart`, in `internal/capture/store`.

**Cost:** A node can't go back to an older release once this one has started on its data.

**What failed on the way:** Nothing.
