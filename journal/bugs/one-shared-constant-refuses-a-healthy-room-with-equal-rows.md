# One shared constant got a healthy Node room with equal rows refused

**Found by** a model tester of [the fix that brought it](node-identity-blames-a-sound-replica.md).

**How it showed.** A value has equal rows that are distinct objects, and elsewhere one default twice, as in `admins: NONE, banned: NONE`. The reducer updates a row by `===` or `indexOf`. Two concurrent events made the room `undecided`, with `ImmutableLog` too. So did a row that is held twice, if the reducer changes a `structuredClone`.

**Cause.** The record's `=` said that some object was held twice, but not which. The reducer command's one guess was the run with all equal objects made one, and that didn't fit the record.

**Tried.** To guess the run with them apart gets this room its `agree`. But where a list is filtered by `x !== selected`, that guess removes nothing. It then fits the record of a replica that ignored the event, and not the sound one's. To offer both guesses would confirm that faulty record too.

**Fix.** The record names the fields and list indexes where such objects lay, and counts the places. The guess makes one only of equal objects in those. If it finds just as many, clones are left to keep them one. The runs that cast doubt are as before, so no more replays are sure.

**Weighed.** Whole paths would be exact, but a constant in 1,000 cards is then 1,000 names, where it is one field. With over eight names the record has only its `=`.

**Cost.** Eight bytes of the build for each name, and three more. One more run of such a replay. The host's walk no longer ends at the first object that it meets twice.

**Test.** "equal rows that are told apart by === are reproduced ..." was expected to fail. It, "only the equal objects that were one are guessed to be" and "a row that is held twice in a clone", in `integrations/node/test/lanes.test.ts`, failed without the fix.
