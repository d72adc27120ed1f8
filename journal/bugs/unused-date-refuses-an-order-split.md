# A Date that is never read gets an order split refused

**Found by.** A model tester of the last fixes.

**How it showed.** Two replicas sold one stock in different orders, and the second sale threw. Each payload had a `Date` that the reducer never read. The room was refused as `undecided`.

**Cause.** A regression of [the fix for a Date beside a text](date-beside-an-iso-text-splits-a-healthy-room.md): every throw of such an event was a guess.

**Fix.** With up to four texts like a Date, every mixture of texts and Dates is run. The throw counts if all end alike.

**Test.** "a throw beside dates is a guess only if their forms may be its cause", which failed without the fix.

**Cost.** Up to 15 more runs of an event that throws.

**A later fix.** With five or more such texts a throw was still a guess, and so was any `TypeError`. A replay now notes which of them the reducer reads, and mixes only those, up to six. A `TypeError` counts if it has read none. The test is "a throw beside many dates that were never read is no guess", which failed without that.

**The limit.** A `TypeError` after a read of such a text may be for want of a method of another class that is recorded as a Date is. It stays a guess, as does a throw that has read seven.
