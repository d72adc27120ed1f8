# Agree though peers hold the replicas later events

**Found by** a model tester of the documented limits.

**How it showed.** `bisect` agreed, though b's peers held events that b had made after its log ended.

**Cause.** Nothing looked at an event's origin.

**Fix.** A log with no writer is refused if the range holds later events of the origin with its name. A replica that is seen to wait for a server's echo is exempt. At first this also refused simulated moves to a new name that kept the origin, so a log that may have handed its origin over is exempt too.

**Test.** `TestAReplicasLaterEventsShowThatItsLogIsIncomplete`, which fails without the fix. The tester's script passes.

**Cost.** A history whose closed log lacks its own later events is refused, also in a local folder. See [the rule](../missing-runs.md).
