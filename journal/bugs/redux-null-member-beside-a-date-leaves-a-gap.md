# Beside a `null` member, an event that uses a `Date` left a gap (open in part)

**Found by** a model tester of the changes to the packages, on the real programs. It is a regression of [listing what a reducer reads](../listing-what-a-reducer-reads.md).

**How it showed.** A board had a `null` card, and an event called `due.getTime()` on another. Each replica got a gap.

**Cause.** The run without null members used the record's JSON, where a `Date` is a text. Any difference was put down to the nulls.

**Fixed: dates.** If that run differs and the event lists a date, the reducer runs on a copy of the replica's own state, less its null members. The two whole states are compared. "a date beside a null member is a gap only if the member matters" failed without that.

**Cost.** One more run for such an event, and a copy of all that isn't frozen.

**Fixed: instances.** That copy now has each instance's class and fields. It may lack what the class keeps elsewhere, but the run is bounded, and any difference is still a gap. "an instance beside a null member is a gap only if the member matters" was expected to fail.

**Open.** An instance with private fields has no copy. "nor is one with private fields" is expected to fail. A reducer that draws a random number or reads the clock leaves a gap too, since its second run differs for that reason.
