# Beside a `null` member, an event that uses a `Date` left a gap (open for classes)

**Found by** a model tester of the changes to the packages, on the real programs. It is a regression of [listing what a reducer reads](../listing-what-a-reducer-reads.md).

**How it showed.** A board had a `null` card, and an event called `due.getTime()` on another. Each replica got a gap.

**Cause.** The run without null members used the record's JSON, where a `Date` is a text. Any difference was put down to the nulls.

**Fixed: dates.** If that run differs and the event lists a date, the reducer runs on a copy of the replica's own state, less its null members. The two whole states are compared. "a date beside a null member is a gap only if the member matters" failed without that.

**Cost.** One more run for such an event, and a copy of all that isn't frozen.

**Open.** A class's instance has no true copy, so an event that needs its methods still leaves a gap there. "an instance beside a null member that doesn't matter is no gap" is expected to fail. A reducer that draws a random number or reads the clock leaves one too, since its second run differs for that reason.
