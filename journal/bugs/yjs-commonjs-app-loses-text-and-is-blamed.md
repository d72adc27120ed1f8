# Yjs: in a CommonJS server, recording breaks the replicas' text, and a healthy event is blamed

**Found by.** A model tester of the connectors.

**How it showed.** With Yjs from `require`, a peer's text stayed empty and a healthy event was named.

**Cause.** `require` and `import` load two builds of Yjs. The package put its build's items into the other's document.

**Fix.** `recordYjs` throws for a document of another copy, before it touches it, and says how to load Yjs.

**Test.** `integrations/yjs/test/documents.test.ts`, "a document from another copy of Yjs is refused untouched". It failed without the fix, and the find's script now passes.

**Cost.** A CommonJS server must use `import("yjs")`.

**What failed on the way.** Nothing.
