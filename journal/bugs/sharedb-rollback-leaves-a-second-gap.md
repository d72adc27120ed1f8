# ShareDB's wiring ended events in the wrong place

**Found by** model testers. A reload left a second gap. An application's listener ran inside the event. An operation on a null field replayed to another value.

**Cause.** A `once` listener outlived an operation that threw, and came after the application's. A null field was replayed as undefined.

**Fix.** The event ends at its last part, ahead of all other listeners. A replay reads an absent field as null.

**Test.** The last three in integrations/sharedb/test/wiring.test.ts.

**Cost.** A listener to `before op`, or to an earlier part's `op`, still runs inside the event.
