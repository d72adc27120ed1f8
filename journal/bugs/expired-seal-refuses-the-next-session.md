# A seal from before the retention refused a room's next session

**Found by.** A model tester of this round's fixes, one of which caused it.

**How it showed.** A room was loaded two retentions after a seal. `bisect` refused it as `gap`.

**Cause.** As for [a `--since` after a seal](since-after-a-seal-is-refused.md).

**Fix.** The same. With no `--since`, the range begins [a retention ago](expiry-ends-the-gap-of-a-wholly-sealed-room.md), or at an older retained record.

**Test.** `TestASealBeforeTheRangeRefusesNothing`, and the tester's script.

**Cost.** Only verdicts changed: `rooms` still shows the seal's gap.
