# Expired records that went with no floor are refused as `chain` (open)

**Found by** two of about 250 schedules of `TestCrowdedSchedules`, in simulation only.

**How it shows.** Records that are past retention are refused as `chain`, and not as `expired`. None within its retention is lost.

**Cause.** A node deleted their file and has no floor for them, so it lists them as damaged, and no peer has a floor to give it. In one schedule all three disks stayed completely full whatever was deleted, so no node could write its note of floors before it restarted. In the other, and in one more since, an unacknowledged lone copy lapsed behind a hole, on a spare. So those schedules now leave lone copies only on clusters of three.

**What would fix it.** A floor with an unknown chain and cut, for what is missing and due. That was read through, and not built. Such a floor must wait for the peers' true ones, or it spreads in their place. It must also wait for late tails, as `awaitLateTails` has any other, or it hides records that are within their retention. With no file left, no pass of expiry comes back to it.

**Test.** `TestOpenBugRecordsThatGoWithNoFloorAreExpiredAndNotDamaged` in `internal/capture/store`, expected to fail.
