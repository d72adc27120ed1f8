# One shared constant gets a healthy Node room with equal rows refused (open)

**Found by** a model tester of [the fix that brought it](node-identity-blames-a-sound-replica.md).

**How it shows.** A value has equal rows that are distinct objects, and elsewhere one default twice, as in `admins: NONE, banned: NONE`. The reducer updates a row by `===` or `indexOf`. Two concurrent events make the room `undecided`, with `ImmutableLog` too. So does a row that is held twice, if the reducer changes a `structuredClone`.

**Cause.** The record's `=` says that some object was held twice, but not which. The reducer command's one guess is the run with all equal objects made one, and that doesn't fit the record.

**Tried.** To guess the run with them apart gets this room its `agree`. But where a list is filtered by `x !== selected`, that guess removes nothing. It then fits the record of a replica that ignored the event, and not the sound one's. To offer both guesses would confirm that faulty record too.

**What would fix it.** A record that says which objects were one.

**Test.** "equal rows that are told apart by === are reproduced ...", in `integrations/node/test/lanes.test.ts`, is expected to fail.
