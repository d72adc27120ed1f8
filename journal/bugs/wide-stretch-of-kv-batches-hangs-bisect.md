# A wide partition can take `bisect` its events times its keys

Status: fixed

**Found by** a model tester of the fixes to verdicts.

**How it showed.** After a partition of 24,000 events on 10,000 keys there was no answer in a minute, against 2 to 3 s before. The room was healthy with a blind start, or had one fault that wrote another key.

**Cause.** Since [the limit of 256 keys](healthy-room-of-300-cards-cannot-be-proved.md) went, either of those gave every replay all the stretch's keys.

**Fix.** Neither is a sign any more that keys depend on the state. Two records that list different keys are one only if the reducer reproduces both. A blind end is judged on the events' own keys, and again on all only if that leaves a difference with no cause. And where a stretch is wide, an event is first replayed on its own keys: `kv` and `reducer.Func` say through `Event.Confined` that it asked for no other. Rooms of that size now take about a second.

**Test.** `TestAWidePartitionTakesNoTimeByTheSquare` in `internal/debug/verdict`. Each of its cases fails without the fix.

**Cost.** A reducer command can't say which keys it asked for. So with one, a stretch whose keys really depend on the state, or a blind one that ends unequal for no known cause, still costs its events times its keys.

**What failed on the way.** Nothing.
