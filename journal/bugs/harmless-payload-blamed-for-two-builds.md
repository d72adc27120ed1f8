# A harmless payload is blamed for what two builds do

**Found by.** The model that fixed the verdicts, in generated rooms.

**How it showed.** An event was named as `content`, though either build does the same with both payloads. Earlier events on which the builds disagreed were passed over.

**Cause.** Each payload was replayed under its own record's build, so the builds' difference looked like the payloads'.

**Fix.** Each build is tried on both payloads first. Whole states aren't.

**Test.** `TestAHarmlessPayloadIsNotBlamedForWhatTwoBuildsDo` in `internal/debug/verdict`. The test fails without the fix.

**Cost.** Four more replays for an event with two payloads and two builds.
