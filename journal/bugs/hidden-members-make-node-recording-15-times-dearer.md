# Recording a value with instances cost a Node server 3 to 15 times as much

**Found by** a model tester of [the fix that brought it](optional-field-of-an-instance-refuses-a-healthy-room.md), before its release.

**How it showed.** An event on a value with a `Buffer` of 10 KB took 28 ms of the server's thread, and one with 20 decimals 6 ms.

**Cause.** To note what instances hide from their JSON, the log took all descriptors of each one and of its prototypes, and hashed every name, twice an event. A `Buffer` has a name for each byte.

**Fix.** A class's prototype is read once, and only a new name is hashed. Once a log has said that any name may be hidden, it looks for no more. The `Buffer` takes 3.2 to 3.6 ms, where the same plain JSON takes 2.3 to 2.6.

**Test.** `integrations/node/test/classes.test.ts` counts the listings.

**A bug of that fix.** A model tester showed that a getter which a class gained later was never noted, so `compare` said `reproduced` of a damaged room. A prototype's names are now counted each time, and it is read again if that count has changed. The test of reading a class once therefore counts looks at its members, and no longer listings of its names.

That still missed a getter that takes a method's place. So the count is gone, and a log reads each prototype once for each record. "a getter is noted that a class gains later, in a method's place" failed without that.

**Cost.** One reading of each class for each event.
