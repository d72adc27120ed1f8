# Watching for a class's members makes `shift` slow

**Found by.** A model tester of the last fixes.

**How it shows.** An event trims a list of 15,000 numbers by `shift`, and its payload holds an instance. `bisect` gave the tester no answer in 60 s, where it had taken 3 s.

**Cause.** A regression of [the fix for instances that are recorded as texts](instance-recorded-as-a-text-splits-a-healthy-room.md). V8 moves elements singly in a list whose prototype is a proxy. It also does so in every list of the process once the prototype of `String.prototype` has been replaced. In Node 20, either takes that trim from 1 ms to over 5 s.

**Tried.** Giving a list its ordinary prototype while `shift` runs took 38 ms alone, but 6 s in the package, where texts are watched too. A `shift` written as a loop took 1.7 s, and would have to replace the built-in one for the whole process.

**Not tried.** Watching texts only under a further mark, for an instance that was recorded as one. An event that meets such an instance only in another order would then go unwatched.

**Open.** The earlier fix stays, since it ended a wrong answer.

**Test.** "a long list is trimmed quickly beside an instance, and is still watched", which is expected to fail.
