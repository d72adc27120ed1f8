# A run that was read late went last, and a lasting split was called healed

**Found by** a model tester of hosts.

**Cause.** Runs and records were dated by when `record` read them.

**Fix.** Lines carry the host's steady clock. The first try still put a late run last if it was open, which the test showed.

**Test.** `TestARunThatIsReadLateKeepsItsHostsPlace`.

**Cost.** About 25 bytes a line. Plain pipes are still dated by their reading.
