# Restarted nodes showed live incidents as past

**Found by** a model tester of access and tenants (A26).

**How it showed.** One had lost its keys, and the newest was in no list.

**Cause.** Absence from the boards passed for expiry.

**Fix.** Where no sweeper covers a room, its kept incidents are all shown, and are past only after the retention.

**Test.** `TestWithNoSweeperOnlyExpiryMakesAnIncidentPast`

**Cost.** None.
