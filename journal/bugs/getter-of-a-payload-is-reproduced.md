# A fix that read a payload's getter reproduced the damage

**Found by** a model tester of the packages.

**How it showed.** An event's payload was an instance with a getter, which the bad build ignored. `compare` with the fixed build said `reproduced`, and `rebuild` kept the damage.

**Cause.** Only the state's instances had their shapes and hidden members noted. The fix read `undefined`, and that guess equalled the bad record.

**Fix.** An event's form has the same words for its payload's instances.

**Cost.** Eight bytes of the build for each shape and hidden name. An event that reads a payload's getter, or calls its method, is no longer confirmed.

**A bug of that fix.** A model tester showed that a `Buffer` or nine getters used up the eight hidden names, so an optional field got a healthy room refused. A payload may now name 64, and a `Buffer` only its length.

**Test.** "a fix that reads a getter of the payload ...", in `integrations/node/test/polls.test.ts`, failed without the fix. The script passes.
