# A closed room that had shrunk is refused

**Status: open.** It is the cost of [ending a false `agree`](second-stale-list-drops-two-members.md).

**How it shows.** c closes over 10 s after d, and still lists it. The others list the members anew, and get answers until they close. The room is then `unflushed`.

**Not fixed.** A close overwrites the count of a run's lists, so its last may be from before c and d joined. Keeping that needs a new stored field.

**Test.** `TestASplitIsNamedInAClosedRoomThatHadShrunk`, expected to fail.
