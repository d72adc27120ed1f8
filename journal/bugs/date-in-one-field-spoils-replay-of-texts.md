# A `Date` under one key spoiled the replay of texts under another

**Found by** a model tester of the Node package, in [the fix for fetched dates](fetched-date-is-replayed-as-text.md), before its release.

**How it showed.** An event called `slice` on an ISO text, and met no `Date`. Another key had held a `Date` in a field of that name, or in over eight fields. Healthy rooms and plain faults were `undecided`, and `rebuild` refused.

**Cause.** The words for a log's fields with dates were applied to all keys of a request, also to those that the event had read and found free of dates. The text became a `Date`, the run threw, and that was the only guess.

**Fix.** In a log that has held a `Date`, an event's form names each key that it touched which has such a text and no `Date`. A replay leaves those keys as they are. The mark `(with dates)` couldn't serve, since a request doesn't say which of its keys were fetched.

**Test.** "a text stays one, though another key has a Date in a field of that name", for keyed and immutable logs. Both failed without the fix, and the tester's script passes with it.

**Cost.** Nine bytes of the event's build for each such key.
