# A library's date was taken for a `Date`

**Found by** a model tester of the packages.

**How it showed.** A value held a Luxon `DateTime` in UTC, and the reducer read its `weekday`. A healthy room got `misapplied`, and `rebuild` printed a wrong state.

**Cause.** Any instance whose JSON looks like a `Date`'s was marked as one. The replay tried a text and a `Date`. Neither has a `weekday`, so both ended alike.

**Fix.** Only a plain `Date` is just a date. Any other such instance is also an instance that is recorded as a text, so a look for a member that texts lack is noted.

**Cost.** Events that call such a date's methods are marked `(with classes)` too, and aren't confirmed.

**Test.** "a healthy room doesn't differ for a library's date", and "for a kind of Date", in `integrations/node/test/lanes.test.ts`, failed without the fix. The script passes.
