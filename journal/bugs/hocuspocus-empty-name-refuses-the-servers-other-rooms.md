# Hocuspocus: one client with an empty document name takes the verdict from the server's other open rooms

**Found by.** A model tester of the clients and connectors.

**How it showed.** One document named `""` made the server's other idle rooms `unflushed`.

**Cause.** The package wrote lines that named no possible log, which put all logs in doubt.

**Fix.** A replica with such a name tells `onError` and writes nothing. Its document is edited, synced and stored as usual.

**Test.** `integrations/yjs/test/documents.test.ts`, "a room whose name no log can have...". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
