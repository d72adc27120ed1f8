# A wide partition can take `bisect` its events times its keys

Status: open

**Found by** a model tester of the fixes to verdicts.

**How it showed.** After a partition of 24,000 events on 10,000 keys there was no answer in a minute, against 2 to 3 s before. The room was healthy with a blind start, or had one fault that wrote another key.

**Cause.** Since [the limit of 256 keys](healthy-room-of-300-cards-cannot-be-proved.md) went, either of those gives every replay all the stretch's keys.

**Fix.** None has been tried. That limit gave wrong answers, so it stays out. A replay needs only the keys that the reducer asks for.

**Test.** `TestOpenBugAWidePartitionTakesNoTimeByTheSquare` in `internal/debug/verdict`.

**Cost.** None.

**What failed on the way.** Nothing.
