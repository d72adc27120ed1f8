# An edit in an earlier `afterAllTransactions` listener gets a healthy event named

**Found by.** A model tester of the connectors' fixes.

**How it showed.** With an `afterAllTransactions` listener that edits, a healthy event was named.

**Cause.** The nested edit's report held both updates, but hashed only its own transactions' deletions.

**Fix.** A report hashes the transactions of all the updates that it holds.

**Test.** `integrations/yjs/test/documents.test.ts`, "a handler that edits after all transactions...". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
