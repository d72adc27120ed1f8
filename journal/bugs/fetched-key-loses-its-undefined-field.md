# A fetched key lost its `undefined` field

**Found by** a model tester of the packages.

**How it showed.** A key held `{color: undefined}`. The bad build never read it, and the fixed one spreads it over a default. `compare` said `reproduced`, and `rebuild` kept the default.

**Cause.** An event's form had the undefined fields only of the keys that it read.

**Fix.** A log notes each such field that its state has had, with its object's shape. The reducer command also runs an event with those put back. If that ends otherwise it answers `"own_keys":true`, so [the replay is unknown if it needed a fetched key](guess-on-fetched-twins-confirms-a-dropped-event.md), and stands otherwise.

**Weighed.** To put the fields back in every replay would [spread them to like objects](node-undefined-field-spreads-to-its-like.md), and doubt events whose own records are exact.

**Cost.** In a log that has had such a field: about 15 bytes of each event's build for each, up to sixteen, and one more run of each replay, or a few if an object has that shape. With over eight names, no event that needs a fetched key is compared or mended.

**Test.** "a dropped event is mended from a fetched value only if no undefined field of the log's may matter", in `integrations/node/test/lanes.test.ts`, failed without the fix. The script passes.
