# `doc.destroy()` in an observer loses the last edit, and gives a false drift

**Found by.** A model tester of the connectors' fixes.

**How it showed.** `doc.destroy()` in an observer lost the edit under way, and its replica was named for a drift.

**Cause.** The edit was not yet an event when the log was closed, and the flush before a save skipped a destroyed document.

**Fix.** It flushes then too.

**Test.** `integrations/yjs/test/documents.test.ts`, "an observer that destroys the document loses no edit". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
