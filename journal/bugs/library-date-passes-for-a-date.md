# A library's date was taken for a `Date`

**Found by** a model tester of the packages.

**How it showed.** A value held a Luxon `DateTime` in UTC, and the reducer read its `weekday`. A healthy room got `misapplied`, and `rebuild` printed a wrong state.

**Cause.** Any instance whose JSON looks like a `Date`'s was marked as one. The replay tried a text and a `Date`. Neither has a `weekday`, so both ended alike.

**Fix.** A log notes the fields that have held such a date, and an event those of its payload. A replay that asks one for a member which neither a text nor a `Date` has confirms nothing.

**Tried.** The first fix took them for instances like any other. A model tester showed that this refused healthy rooms which only call `toISOString`, and that moment's own `toJSON` tripped the watch for conversions, so an unread date hid a plain fault.

**Cost.** Eight bytes of each event's build for each such field, and one more run of each replay in such a log.

**Test.** "a healthy room doesn't differ for a library's date", and "for a kind of Date", in `integrations/node/test/lanes.test.ts`, failed without the fix. The script passes.
