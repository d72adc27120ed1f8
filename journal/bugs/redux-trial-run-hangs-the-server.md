# `ImmutableLog` hung its server, on a reducer that always ends

**Found by** a model tester of the packages.

**How it showed.** A reducer passed the turn to the next taken seat in a loop. `dispatch` never returned, on any of the room's servers.

**Cause.** The trial run got a copy with only the members that the action named, while the state said that two more seats were taken.

**Fix.** The trial run gets the replica's own state, and a collection that is copied is listed whole. The reducer command gives up a replay after 5 s, as unknown.

**Test.** "the host's reducer is given only what the replica holds", which failed without the fix. "a replay that never ends is unknown, and the next is answered" covers the command.

**Cost.** An event that changes a collection costs as much as that is large: 12 to 14 ms at 1,000 cards, where it took 0.1 to 0.4. [The decision](../listing-what-a-reducer-reads.md) has the rest.
