# Yjs: with 13.6.8 or older, which the package admits, every nested type throws and is never sent

**Found by.** A model tester of the clients and connectors.

**How it showed.** With Yjs 13.6.8 each edit that added a nested type threw.

**Cause.** The hash used a class that those versions don't export.

**Fix.** It tells a subdocument by its field.

**Test.** `hosts.test.ts`, which runs the package on Yjs 13.6.0. It failed without the fix, and the find's script now passes.

**Cost.** None.

**What failed on the way.** Nothing.
