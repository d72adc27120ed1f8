# A guess that fetched objects were apart confirmed a dropped event

**Found by** the model that was mending [the guess at equal objects](one-shared-constant-refuses-a-healthy-room-with-equal-rows.md).

**How it showed.** A bad build dropped an event before it read any key. The fixed one filters a list by `x !== selected`. `compare` said `reproduced`, and `rebuild` kept the element.

**Cause.** A record says only of its own keys whether they held an object twice. This one had none, so the guess was the run with all objects apart. That removes nothing, just as the bad build did.

**Fix.** An answer that goes by which objects were one says `"own_keys":true`. `Replayer.Fetch` then calls the replay unknown if the event needed a key that the record lacks.

**Cost.** A healthy room is refused too, if the new build reads one more key and tells equal objects apart.

**Test.** "a guess that fetched objects were apart confirms no dropped event", in `integrations/node/test/lanes.test.ts`, failed without the fix, for keyed and immutable logs.
