# A reducer that went by `===` got a sound replica blamed

**Found by** a model tester of the packages.

**How it showed.** One event stored a list's element under a second key, and a later one filtered the list by `x !== selected`. `bisect` blamed the sound replica, `compare` said that a healthy room differs, and `rebuild` put the element back.

**Cause.** A replay has two copies of an object that was held twice. The record was marked only if the event had changed that object.

**Fix.** If a replay's inputs have equal objects, the reducer command also runs it with those made one, and calls the outcome a guess if that differs. This needs no mark, so it covers v0.6's records and fetched keys. Objects that the event changes in place are left apart, unless the record is marked. The record now says whether its inputs held any object twice, which picks the guess, so a healthy room is still reproduced. A later fix has it [say which](one-shared-constant-refuses-a-healthy-room-with-equal-rows.md).

**Test.** "a reducer that goes by which object is held twice ...", in `integrations/node/test/lanes.test.ts`.

**Cost.** One more run for a replay with equal objects, and two empty lists are such. The log walks each event's inputs once more. A reducer that tells equal objects apart by `===` gets nobody blamed for that event.

**What is left.** Only all, none and those that the record names are tried.
