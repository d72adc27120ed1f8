# A longer retention revived an expired seal

**Found by** a model tester of the last fixes.

**How it showed.** A sealed log expired, and the healthy room agreed. After `admin set --retention` lengthened the retention, the room was refused as `gap`.

**Cause.** Readers took how far expiry had got from the current setting. So did the rule that passes over a registry's rows whose runs the nodes may have forgotten.

**Fix.** A map that lengthens the retention says when, and from what. Both go by `Map.RetainedSince`, which never goes back.

**Test.** `TestALongerRetentionRevivesNoExpiredSeal` in `internal/capture/node`, and `TestWhatHasExpiredStaysSoUnderALongerRetention` in `internal/cluster`.

**Cost.** A field in the map, from level 4. If the admin's clock is ahead, readers go by the old retention for that much longer.
