# A landing dropped an own hash that a check gave again

Status: fixed

**Found by** the jump's audit, in `TestRoomsWithHabits`, seeds 71000232 and 71000326. No answer was seen to change.

**Cause.** A landing took a lane's last own hashes from its new events alone. A round also keeps one that a check gives again, if the lane has skipped an event.

**Fix.** A landing gives the lane the own hashes of the repeats and checks among those records too, and `noteOwn` decides as it does in a round.

**Test.** `TestALandingKeepsAnOwnHashThatIsGivenAgain` in `internal/lab/truth`.
