# A save in an `update` handler drops a client's early update from the stored document

**Found by.** A model tester of the connectors' fixes.

**How it showed.** A save from an `update` handler, during a peer's event, left a client's early update out of the stored document.

**Cause.** The waiting parts are set aside until the event's handlers have run.

**Fix.** `save` merges what is set aside.

**Test.** `integrations/yjs/test/documents.test.ts`, "a save during a peer's event keeps an early update". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
