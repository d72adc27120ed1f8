# Yjs: `replica.save()` in the document's `update` handler gives a healthy room a drift at each edit

**Found by.** A model tester of the clients and connectors.

**How it showed.** `save()` in an `update` handler gave a drift at each edit.

**Cause.** The edit became an event only after the handlers, so the check and the place lacked what the state held.

**Fix.** `save` and `receive` first report any local change under way as an event. `receive` inside an open transaction, which Yjs would merge with it, throws.

**Test.** `integrations/yjs/test/documents.test.ts`, "a save from inside a handler or a transaction...". It failed without the fix, and the find's script now passes.

**Cost.** Such an event repeats all the document's deletions, so it grows with the document, as the save does.

**What failed on the way.** Throwing from `save` would have kept the host from storing.
