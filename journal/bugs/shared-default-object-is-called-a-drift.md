# A change through a shared default object left no gap

**Found by** a model tester of the packages.

**How it showed.** Two events each stored `{ ...defaults }`, and a third pushed onto the list that both shared. Equal replicas got a drift.

**Cause.** The log learned of a shared object only from keys that were recorded together.

**Fix.** It remembers each object's key across events, in a `WeakMap`.

**Test.** "an object that separate events have stored is known to be shared", which failed without the fix.

**Cost.** An entry for each object of the state. With the [form](../the-form-of-inputs.md), an event takes 8 µs in the package, where it took 4.
