# A wrong clock moved a bound past a silence or a seal

**Found by** a model that read the code, as a lead.

**How it showed.** With a clock an hour slow, an unlisted room agreed for an `--until` position inside a silence. With one an hour fast, a `--since` position before a seal wasn't refused.

**Cause.** An open log's records were dated by their writer's clock alone.

**Fix.** Those dates are widened by how far that clock is seen to be off from the nodes'.

**Test.** `TestASlowClockPutsNoUntilBeforeTheSilenceThatItLiesIn` and `TestAFastClockPutsNoSinceAfterTheSealThatItPrecedes`, seen to fail without the fix.

**Not covered,** by reading: an export, and a run whose first record has expired.
