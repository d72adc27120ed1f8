# A longer retention revives an expired seal

**Open.** A needless refusal.

**Found by.** A model tester of the last fixes.

**How it shows.** A sealed log expires, and the healthy room agrees. After `admin set --retention` lengthens the retention, the room is refused as `gap`.

**Cause (read).** A regression of ac0196b9: `beganBy` compares the seal's time with `Retained`, which comes from the current setting, and not from what has expired. So the refusal should end once the seal is as old as the new retention.

**Tried.** No fix was built. The reader would have to learn how far expiry had got, and undoing ac0196b9 lets a recent seal's gap go unreported.

**Test.** `TestALongerRetentionRevivesNoExpiredSeal`, expected to fail.
