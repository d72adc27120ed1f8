# A zone that is down delays openings, and refuses queries

Status: fixed

**Found by** model testers of upgrades and of a fleet. cfadaba does the same.

**How it showed.** No record was lost in any of these.

- With two nodes of six frozen, a newly opened log waited 5 to 10 s for its first acknowledgement. Open logs went on saving.
- With `--copies 4` in three zones, no log opened while the zone with two of its homes was down. Its records spooled.
- With a zone of two nodes of six down, 42 of 60 live rooms were refused as `unavailable`.

**Cause.** By reading, an opening waits 3 s for all its candidates when it screens them, and again when it puts its claim. It also needs most of its homes, and two of four are not most. Readers need all candidates but one, and make no use of [zones](../zones.md).

**Fix.** Polls [count zones](../doing-without-a-zone.md), so the candidates of two zones are a whole answer, and half of the homes do for a claim.

**Test.** `TestNothingWaitsForAZoneThatIsDown` in `internal/capture/node`, and `TestOutageSchedules` in `internal/lab/faultsim`.
