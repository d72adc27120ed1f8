# One `Date` in a Redux collection made a guess of all its events

**Found by** a model tester of the changes to the packages, on the real programs. It is a regression of [listing what a reducer reads](../listing-what-a-reducer-reads.md).

**How it showed.** One card had a `Date`, and a replica miscounted a vote on another. `bisect` named no replica, and `compare` and `rebuild` refused.

**Cause.** An event that changes one member lists all, so any member's date marks it `(with dates)`. The reducer command called each such replay a guess.

**Fix.** It runs such an event again with each text like a date watched, in each of its orders of members. The replay is a guess only if one is read. Immer's copy of the object that holds a date reads it.

**Test.** "a replay beside dates is a guess only if it reads one", which failed without the fix.

**Cost.** Twice the runs for such an event. One class's instance still makes a guess of every event that lists its collection.

**Not chosen.** To try the dates that were read in both forms, as `serveReducer` does, would answer more. It wasn't needed for this, and multiplies the runs.
