# A Node replay of a Date blamed a healthy replica

**Found by.** The model that had the Node package record dates and instances.

**How it showed.** A reducer compared a Date with a number. Its replay gave another outcome, and if a faulty replica gave that too, the healthy one was named.

**Cause.** A replay gets a Date as its JSON.

**Fix.** `serveReducer` runs such an event again with Dates for those texts. If that ends otherwise, its answer can confirm a record and can't convict one.

**Test.** "a replay that gets a date as its JSON blames no healthy replica", which failed without the fix.

**Cost.** A second run for events that [are marked as having had a Date](iso-text-refuses-a-misapplied-event.md), and `disputed` in place of `misapplied` where the two differ. Still open: a class's getter or `valueOf`, which a replay lacks (the test "nor does one that lacks a class's members" is marked so), and a mix of Dates and such texts. Only a mark on the record could tell of those.
