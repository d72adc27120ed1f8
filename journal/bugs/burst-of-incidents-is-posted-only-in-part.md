# Of a burst of incidents in one room, only the listed ones are posted

Status: a stated limit

**Found by.** A model tester of the sweeper's fixes. It is what [that fix](third-lasting-split-in-a-burst-is-never-posted.md) leaves.

**How it showed.** A room with 128 healed incidents between two visits gets 64 posts.

**Cause.** The webhook is fed from the room's list, which has its earliest incident, its newest 31, and of the others first those that last. The room is paged in any case, and `bisect` knows every split.

**Fix.** None was built. Each listed split is proved by replays and lies in the book that every query reads, so the list can't simply grow. The sweeper would need a place in the room's incidents up to which it has posted, though late records can put new ones before it.

**Cost.** None known.

**The ruling.** 64 posts, and a count of the rest in `splits` and in each form of post. `TestABurstsIncidentsAreListedOrCounted` in `internal/debug/verdict` has the count, and `TestEachFormSaysWhatIsNotSureAndWhatIsNotPosted` in `internal/debug/sweep` the posts.
