# Yjs: the hash doesn't cover where a tombstone lies, so an innocent event is named, or different documents agree

**Found by.** A model tester of the connectors.

**How it showed.** Two writers with one client id each deleted what they had written. Documents that differed got `agree`, or a later innocent event was named.

**Cause.** No term tied a tombstone to its place.

**Fix.** The hash stays as it is. Each line also has an `own_hash` (`YjsLayout`), with a term for each element that doesn't merely continue the one before: its place, its left neighbour and its origins. Such rooms give a `drift` with no event.

**Test.** `integrations/yjs/test/documents.test.ts`, "replicas with equal hashes stay equal under common events...", and one through `bisect` in `verdicts.test.ts`. It failed without the fix, and the find's script now passes.

**Cost.** 27 bytes a line, and a term for each run of elements. The verdict is a `drift`, not the `order` that a visible clash gives.

**What failed on the way.** Changing the hash itself gives false splits between old and new logs. With `own_hash` alone, a stale snapshot lost its replica's name until the judge's own-hash fixes were in. My first property test passed on the old code, since a text inserts after tombstones; lists show it.
