# A Yjs document that was stored after `recorder.close()` got its room refused for good

Status: fixed

**Found by** a model tester of the clients and connectors.

**How it showed.** The stored place named a check past the closed log's end, so every later load had a gap.

**Cause.** A replica never learned that the recorder had closed its log.

**Fix.** It asks the recorder, and then names its last line, or no source if the document has changed since.

**Test.** "a document that is stored after the recorder has closed names its log's last record" in `integrations/yjs/test/verdicts.test.ts`. The find's script passes.

**Cost.** None.

**What failed on the way.** Nothing.
