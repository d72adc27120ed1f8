# An object that `toJSON` copies can be shared unseen (open)

**Found by** the model that fixed [the same bug for a `toJSON` that gives the object itself](object-shared-through-tojson-is-called-a-drift.md).

**How it shows.** Two keys hold instances that refer to one object, and their `toJSON` gives a copy of it, or its own `toJSON`'s result. An event changes it through one key. The other key changes with no record and no gap, which reads as a drift, and `rebuild` leaves that change out with a note.

**Cause.** Only objects that are in a value's JSON themselves are followed.

**Weighed.** An instance's own fields would show it, but they often lead back to its parent, and so to the whole state at each event. Nor could the other key's earlier JSON be worked out from them.

**Test.** "so does a change to one that toJSON copies", in `integrations/node/test/lanes.test.ts`, is expected to fail.
