# A run that waited for `record` to start was laid after its successor

**Found by** a model tester of hosts. A lasting split read as healed.

**Cause.** `record` took the host's clock at the spawn for its reading once started.

**Fix.** The Node package says that its clock is the machine's `CLOCK_MONOTONIC`, which `record` then reads itself.

**Test.** `TestALineThatWaitedForRecordToStartKeepsItsAge` fails without the fix.

**Cost and what is left.** The package says so only on Linux. With any other clock such lines are still dated late.

**Off Linux.** The host also gives the wall clock's time as it starts `record`, which shows how long that took. `TestALineThatWaitedForRecordToStartKeepsItsAge` has the case. It was run only on Linux. A step of that clock during the start misdates those lines.
