# A fix that reads a Buffer's byte is reproduced (open)

**Found by** a model tester of bf5bceaf, which brought it back. That commit's parent refuses, and 0d0c8e07 is as wrong as now.

**How it shows.** A payload has a `Buffer`, and only the fixed reducer reads a byte of it, as in `flags[0] & 1`. `compare` says `reproduced` of the damaged room, and `rebuild` keeps the damage, with exit 0. With a list in its place, `compare` says `differs`.

**Cause.** Of what a payload's `Buffer` hides from its JSON, `classes.ts` names only `length` and `byteLength`. So a replay's look for an index isn't noticed.

**Tried.** Nothing: it was found too late to test a fix. One could count a look for any index of such a value.

**Test.** "a fix that reads a byte of a payload's Buffer isn't reproduced", in `integrations/node/test/lanes.test.ts`, is expected to fail.
