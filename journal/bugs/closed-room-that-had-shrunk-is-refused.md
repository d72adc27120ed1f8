# A closed room that had shrunk is refused

**Status: fixed.** It was the cost of [ending a false `agree`](second-stale-list-drops-two-members.md).

**How it shows.** c closes over 10 s after d, and still lists it. The others list the members anew, and get answers until they close. The room is then `unflushed`.

**Cause.** A close overwrites the count of a run's lists, so its last might be from before c and d joined.

**Fix.** A run [stores where each list was given](../where-a-list-was-given.md).

**Tests.** `TestASplitIsNamedInAClosedRoomThatHadShrunk`, which failed before, and `TestAClosedRoomThatHadShrunkAgrees`.
