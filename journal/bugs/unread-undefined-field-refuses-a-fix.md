# An unread `undefined` field gets a fix refused (open)

**Found by** a model tester of [the fix that brought it](fetched-key-loses-its-undefined-field.md).

**How it shows.** A fix reads a key that the bad build didn't. Another key, which no event touches, has one field `undefined` in objects of three shapes, and the fix counts or lists an object's fields. Or that key has nine such fields, and the fetched value may be a mere number. `compare` refuses, and `rebuild` prints nothing. Both were right before.

**Cause.** `UndefinedFields` notes no key. Past two shapes it takes any object to have had the field, and past eight names it doubts every replay that needs a fetched key.

**Why it is open.** No fix was tried. Undoing the earlier one would have a damaged room `reproduced` again, which is worse.

**Test.** "a dropped event is mended from a fetched number beside nine undefined fields", in `integrations/node/test/lanes.test.ts`, is expected to fail.
