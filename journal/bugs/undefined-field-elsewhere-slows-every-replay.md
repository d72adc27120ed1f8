# An `undefined` field in another key slows every replay (open)

**Found by** a model tester of [the fix that brought it](fetched-key-loses-its-undefined-field.md).

**How it shows.** A healthy Redux room has one field `undefined` in objects of three shapes, in a part that no event touches. With 1,000 cards `bisect` takes 4.8 s of CPU, where it took 1.5 s. With 12,000, two events take 65 s, where they took 8 s. A replay that passes 5 s is unknown.

**Cause.** `mayGoByLogsUndefined` then puts the field into every object, and runs the reducer about 3 + 2 log₂(objects) more times. It does so for every request, though only one with a fetched key uses the result.

**Why it is open.** No fix was tried. A request doesn't say which of its keys were fetched, and without the check a damaged room is `reproduced`.

**Test.** "an undefined field of another key costs a replay no more runs", in `integrations/node/test/lanes.test.ts`, is expected to fail.
