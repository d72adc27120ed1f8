# Yjs: a 100 KB document with a long history of deletions kills the server that records it

**Found by.** A model tester of the connectors.

**How it showed.** Node aborted on loading a text of 100 KB that had been replaced 1,200 times.

**Cause.** The hash kept an array with a term for every clock that a client had ever used.

**Fix.** `Clocks` keeps terms for live elements only, in pages of 32, and deleted ranges are never walked clock by clock. No hash changed: a log that 34e9928 wrote is a fixture.

**Test.** `integrations/yjs/test/documents.test.ts`, "a document costs what it holds...". It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** A `Map` by clock, as first tried, is full at 2^24 entries, which a legal text can pass.
