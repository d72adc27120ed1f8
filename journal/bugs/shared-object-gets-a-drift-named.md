# Two keys that hold one object got a drift named among equal replicas

**Found by.** A model tester, as a lead. It repeated in 4 of 42 small rooms: six sequences of events, with checks, reloads and concurrent events in either order.

**Cause.** A reducer changed the object in place through one key. The other key changed with no record, and each replica showed that at another place.

**Fix.** The package notes the objects that several keys hold, whenever an event or a check has those keys together. An event that changes an untouched key that way leaves a gap, and tells the host. One that touches both is recorded with both as they were, and marked so that its replay, which has two objects, convicts nobody.

**What failed.**

- Adding the other key to the record. Where a concurrent event had replaced that key first, one replica listed it and the other didn't, which the judge names `disputed`.
- Noting every object of every value in a `WeakMap`, which would also catch a constant that two events store. An event that stores a new list of 1,000 objects took 3.0 to 4.0 ms in place of 0.8 to 1.1. As built, an event of one key costs what it did, within the noise.

**Test.** `sharing.test.ts`, whose first room gave `split drift p` without the fix.

**Cost.** Such a host's rooms are refused until it stores copies, though many agreed before. Its replicas do part as soon as one is loaded from JSON. An object that reaches two keys from outside the state is known only from the next check.
