# An ordinary `toJSON` costs a fault its conviction (open)

**Found by** a model tester of [the fix that brought it](computed-value-passes-for-its-json.md).

**How it shows.** A value's `toJSON` leaves out a cache, spells a `Date` or gives a private field. The reducer reads none of those. A plain fault in that event is `disputed`, `compare` refuses, and `rebuild` prints nothing. Before that fix it was `misapplied`.

**Cause.** Any instance whose JSON isn't just its fields counts as computed, whatever the event does with it.

**Weighed.** A private field can't be told from a derived one. A cache gets into a spread of the instance and not of its JSON, and a spelt `Date` compares otherwise, each with no look that a replay can see. So each narrower rule gets a sound replica blamed somewhere, and the refusal stays.

**Test.** "a fault is found beside a toJSON that only leaves out a cache", in `integrations/node/test/polls.test.ts`, is expected to fail.
