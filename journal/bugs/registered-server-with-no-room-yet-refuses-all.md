# A registered server that has loaded no room yet bore on all rooms

**Found by** a model tester of [the fix that brought it](record-promises-for-a-writer-that-never-waits.md).

**How it showed.** `record --registry` runs with no `open` line, as on a spare or a new pod, and falls silent. Other servers' healthy rooms are refused as `unflushed`. In v0.6 they agreed.

**Cause.** It promises nothing before its writer has shown that it waits. Until then a writer that will wait and one that won't have said the same.

**Fix.** A writer can say at its start that it will wait, by an `"open":false` line, which v0.6 takes too. The Hocuspocus extension always does, and a Node host by `promiseToOpen`.

**What no fix can do.** A writer that has written nothing may be one that never waits, and to promise for it brought a false `agree`. So it still bears on all rooms, until it writes such a line.

**Tests.** `TestRecordCountsAsRegisteredOnlyWhileItsWriterOpensEveryLog`, and the spare in the Node package's `registry.test.ts`. The find's script wasn't at hand.

**Cost.** None.
