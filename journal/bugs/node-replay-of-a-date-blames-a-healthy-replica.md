# A Node replay of a Date blamed a healthy replica

**Found by.** The model that had the Node package record dates and instances.

**How it showed.** A reducer compared a Date with a number. Its replay gave another outcome, and if a faulty replica gave that too, the healthy one was named.

**Cause.** A replay gets a Date as its JSON.

**Fix.** `serveReducer` runs such an event again with Dates for those texts. If that ends otherwise, its answer can confirm a record and can't convict one.

**Test.** "a replay that gets a date as its JSON blames no healthy replica", which failed without the fix.

**Cost.** A second run for events that [are marked as having had a Date](iso-text-refuses-a-misapplied-event.md), and `disputed` in place of `misapplied` where the two differ.

## Classes

**Cause.** A replay gets an instance as a plain object, with no getters, setters or `valueOf`.

**Fix.** An event that was given an instance is marked `(with classes)`. `serveReducer` runs it again on objects whose prototype notes every look. If the reducer looks there, its answer can only confirm a record.

**Test.** "nor does one that lacks a class's members" and "a replay of an instance is doubted only if it looks for what a class may have". Both failed without the fix.

**Cost.** A second run, and `disputed` also where such an event merely reads or adds an absent field.

**Not covered.** [An instance that is recorded as a text](instance-recorded-as-a-text-splits-a-healthy-room.md) and [a mix of Dates and such texts](date-beside-an-iso-text-splits-a-healthy-room.md) took later fixes.
