# An object that two keys shared through their `toJSON` was called a drift

**Found by** a model tester of the packages.

**How it showed.** Two tasks with a `toJSON` held one project, and an event changed it through one of them. There was no gap and no error. Equal replicas got a drift, and `rebuild` printed a state that neither had.

**Cause.** The walk that notes which keys hold each object stopped at a `toJSON`, since an instance's fields may hold itself, and its JSON has new objects each time.

**Fix.** The walk calls `toJSON` twice, and goes into the objects that both results have.

**Cost.** Two more calls of each such `toJSON` for each of an event's three walks. A `Date` and a `Buffer` are passed over.

**What it can't see.** A `toJSON` that copies the shared object [hides it](object-that-tojson-copies-is-shared-unseen.md).

**Test.** "a change to an object that another key holds through its toJSON leaves a gap", in `integrations/node/test/lanes.test.ts`, failed without the fix. The script passes.
