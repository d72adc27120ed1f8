# An `ImmutableLog` kept a copy of the state for each rejected event

**Found by** a model tester of the packages.

**How it showed.** 1,000 unknown actions in a room of 175 KB kept 445 MB, and the next event took 1.8 s.

**Cause.** An event that threw listed the entire state, and held rejections were bounded only by their number.

**Fix.** An event that throws lists what it read. A log holds at most 4 MiB of rejections, and a recorder's logs together an eighth of `maxWaitingBytes`, which counts against that limit.

**Test.** "a log that rejects event after event on a large state keeps few of them" and "what the logs hold of rejected events counts against their recorder's limit, until they end", which both failed without the fix.

**Cost.** A large rejection is recorded sooner, and its id is then used up.
