# A paused server's own check broke a healthy room's chain

**Found by** a model tester of hosts.

**Cause.** A check counted as a second writer's record.

**Fix.** No check does, by whatever way it comes.

**Test.** `TestACheckMakesNoSecondWriter`.

**Cost.** Such a check moves the later run's positions.
