# Logs that closed during an outage kept their host's memory

**Found by.** A model tester of hosts.

**How it showed.** With a spool of 16 MiB and paused nodes, 200,000 short runs took 483 MiB.

**Cause.** Only records counted against the limit. At about a million runs `Log` failed, and that left no trace.

**Fix.** Ended runs that wait are bounded by `SpoolBytes`, past the first 32,768. `record` then waits, and a Go host is refused. The recorder's session then vouches no more and stays on the roll, and a new one takes over its logs.

**Test.** `TestARunThatFindsNoRoomLeavesItsRecorderSilent`, with a lowered bound. It fails if the session goes on.

**Cost.** Runs past the bound are lost, where their names were kept. Closed rooms then get no `agree` until that session is sealed. Keeping ended runs only in the spool's file would avoid that, but takes a new version of the spool, from which no recorder could go back.
