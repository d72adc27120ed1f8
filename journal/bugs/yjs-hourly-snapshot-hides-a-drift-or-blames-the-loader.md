# Yjs's hourly snapshot hid a change in place

Status: fixed

**Found by** a model tester of the clients and connectors.

**How it showed.** `bisect` agreed on unequal replicas, or blamed the next one to load the document.

**Cause.** The snapshot took in the new hash without a line, and `save` then saw nothing to check.

**Fix.** `save` compares with the hash in the last line.

**Test.** "a change in place that the hourly snapshot meets is still checked at the next save" in `integrations/yjs/test/documents.test.ts`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
