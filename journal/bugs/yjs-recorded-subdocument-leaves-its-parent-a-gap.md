# Yjs: loading a recorded subdocument from its snapshot leaves a gap in its parent's log

**Found by.** A model tester of the clients and connectors.

**How it showed.** Recording a subdocument from its snapshot left a gap in its parent.

**Cause.** It counted as recorded only after its start had been loaded.

**Fix.** It counts from before.

**Test.** `integrations/yjs/test/documents.test.ts`, "a subdocument that starts from a snapshot...". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
