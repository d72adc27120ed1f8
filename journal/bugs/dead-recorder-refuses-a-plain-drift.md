# A dead recorder got a plain drift refused

**Found by.** A model tester, on five nodes under faults.

**How it showed.** Beside a dead recorder whose logs another had closed, a drift or a healed `misapplied` was sometimes refused, and a refusal could take over 5 s. There was no script.

**Cause.** Any closed log that was behind refused a drift, whatever it lacked.

**Fix.** It refuses only if it lacks an event up to the one that showed the drift. For the wait, see [a replaced server](replaced-server-refuses-every-closed-room.md). A `misapplied` is still refused if a closed log lacks an event that ranks before it. The tester's own run wasn't repeated.

**Test.** `TestADriftStandsBesideADeadRecorderIfTheClosedLogsHaveItsPast`.

**Cost.** None known.
