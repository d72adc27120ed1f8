# Equal objects cost a room its verdict, if its reducer changed a `structuredClone`

**Found by** a model tester of [the fix that brought it](node-identity-blames-a-sound-replica.md), before its release.

**How it showed.** A reducer cloned a list of equal rows, and changed one. Splits were `undecided` or `disputed`, and so was a healthy room that held some constant twice.

**Cause.** The run with equal objects made one kept them one in the clone, so a change reached every row.

**Fix.** In that run `structuredClone` parts them. If the record says that some object was held twice, the run is also made without that, but only to doubt.

**Test.** "a healthy room doesn't differ for equal rows in a clone", in `integrations/node/test/lanes.test.ts`.

**Cost.** One more run for such a record. A record of v0.6 whose clone did hold one object twice is replayed with no doubt, as in that release.
