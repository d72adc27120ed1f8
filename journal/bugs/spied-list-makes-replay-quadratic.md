# Watching for a class's members made `shift` slow

**Found by.** A model tester of the last fixes.

**How it shows.** An event trims a list of 15,000 numbers by `shift`, and its payload holds an instance. `bisect` gave the tester no answer in 60 s, where it had taken 3 s.

**Cause.** A regression of [the fix for instances that are recorded as texts](instance-recorded-as-a-text-splits-a-healthy-room.md). V8 moves elements singly in a list whose prototype is a proxy. It also does so in every list of the process once the prototype of `String.prototype` has been replaced. In Node 20, either takes that trim from 1 ms to over 5 s.

**Tried.** Giving a list its ordinary prototype while `shift` runs took 38 ms alone, but 6 s in the package, where texts are watched too. A `shift` written as a loop took 1.7 s, and would have to replace the built-in one for the whole process.

**Fix.** The record's [form](../the-form-of-inputs.md) says under which fields an instance was recorded as a text, a number or a list. Only those are watched, and a text as an object of its own, so no prototype of the process is changed.

**Test.** "a long list is trimmed quickly beside instances, which are still watched". Its earlier form was expected to fail.

**Cost.** v0.6's records don't say which values were instances, so a replay of one that is marked `(with classes)` can only confirm it. A list that is itself an instance's JSON is still slow to shift.
