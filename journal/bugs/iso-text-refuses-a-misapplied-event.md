# A time as a plain text kept a faulty replica from being named

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** A reducer put a payload's ISO text in a string. A misapplied event was `disputed`, or refused as `undecided`.

**Cause.** Since [an earlier fix](node-replay-of-a-date-blames-a-healthy-replica.md), `serveReducer` took every such text for a possible Date.

**Fix.** A log ends an event's build with `(with dates)` if its payload or a value that it read held one. Only those events are run again with Dates.

**Test.** "a time that was a text all along isn't taken for a date", which failed without the fix.

**Cost and what is left.** One more walk of each payload and of each value read, not measured. The mark shows in reports, and counts as another build. Earlier packages' records have none, and are replayed with texts alone, as in eaa506e6.
