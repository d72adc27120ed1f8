# Yjs: an object changed in place gets an innocent event named as `misapplied`

**Found by.** A model tester of the connectors.

**How it showed.** After a stored object was changed in place, the next insert beside it was named as `misapplied`.

**Cause.** A neighbour's term was worked out again from its present content, so the change entered the hash inside that event.

**Fix.** An element's content is digested once. The change shows at the next snapshot or save, as a `drift`. A snapshot that was taken before such a save is dropped.

**Test.** `integrations/yjs/test/documents.test.ts`, "an object changed in place shows in no neighbour's event". It failed without the fix, and the find's script now passes.

**Cost.** Eight bytes for each live value.

**What failed on the way.** Nothing.
