# A Hocuspocus load that failed left its channel and its log open for good

Status: fixed

**Found by** a model tester of the connectors, as a lead.

**How it showed.** When a later `onLoadDocument` hook threw, as one that checks rights does, the extension's channel went on receiving. Each try left another document in memory and another open log.

**Cause.** Hocuspocus unloads only documents that it has listed, and lists one only after its hooks have passed. So it never destroyed this one.

**Fix.** The extension destroys the document if its load is rejected.

**Test.** "a load that a later hook fails closes its channel and its log" in `integrations/yjs/test/hosts.test.ts`.

**Cost.** None.

**What failed on the way.** Nothing.
