# Yjs: a small document that has been opened 2,000 times gets no verdict for minutes, and isn't swept

**Found by.** A model tester of the clients and connectors.

**How it showed.** After 1,000 loads of a small document `bisect` took 38 s.

**Cause.** `close` logged a second check after the one that the stored snapshot named, so no load continued a log from its last record, and all stayed in use.

**Fix.** A state is checked once. With 1,200 loads the verdict takes 5 s.

**Test.** `integrations/yjs/test/documents.test.ts`, "a stored snapshot is at its log's last record...". It failed without the fix, and the find's script now passes.

**Cost.** None. Loads that no later one continues, such as those that store nothing, still stay in use, and so do those in logs that are already stored.

**What failed on the way.** Nothing.
