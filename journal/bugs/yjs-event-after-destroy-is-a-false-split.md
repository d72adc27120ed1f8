# Yjs: events that arrive after `doc.destroy()` give a healthy room a split

**Found by.** A model tester of the connectors.

**How it showed.** Events that reached a replica after `doc.destroy()` opened its log again, and one was called `misapplied`.

**Cause.** A closed replica went on recording, while the destroyed document had no listeners to report what Yjs wrote in response.

**Fix.** No line follows `end`. A destroyed document takes no events. After `close()` alone the document goes on syncing, and a later `save` names no source position. An event that fails halfway now leaves a gap, and an observer's exception strands no waiting event.

**Test.** `integrations/yjs/test/documents.test.ts`, "no line follows a log's end". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Ignoring `receive` after `close()` too would silently stop a live document from syncing.
