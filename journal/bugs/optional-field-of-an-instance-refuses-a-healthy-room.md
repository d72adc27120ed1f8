# A healthy room was refused if its reducer read an optional field of an instance

**Found by** a model tester of [the fix that brought it](fetched-date-is-replayed-as-text.md), before its release.

**How it showed.** `if (!card.locked)` on an instance with no such field made two concurrent events `undecided` for good.

**Cause.** Any look that reached the prototype kept a replay from confirming its record.

**Fix.** The log notes the names that its instances hide from their JSON: getters, and fields that `toJSON` leaves out. Where the record's own run met an instance, only a look for one of those counts.

**Test.** "a healthy room doesn't differ for an optional field of an instance", in `integrations/node/test/lanes.test.ts`.

**Cost.** Eight bytes of each event's build for each such name, up to eight. An event that reads a getter isn't confirmed.
