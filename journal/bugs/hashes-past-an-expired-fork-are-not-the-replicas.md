# Hashes past an expired fork aren't the replica's (open)

**Found by** the fault simulation. Its seed 5156 fails in about a quarter of its runs (12 of 50), with `has another recorded hash than its replica had`.

**How it shows.** Two servers write one log at once, and a new run goes on from there. Once the fork has expired nothing is missing, so `cat` exits 0. Its hashes aren't the replica's until the next restore or check, and only a note says so. `bisect` refuses the room as `expired`.

**Cause.** The new run opens on positions that are refused as `chain`, so it begins blind, as after a gap. Its floor keeps that. `Rejoin` was suspected of blinding a sound run, and doesn't: the side of a fork that goes on keeps its own floor (`TestTheSideOfAForkThatGoesOnKeepsItsOwnFloor`).

**Why it is open.** Where the two sides end in different states, nothing says which one the new run continues, so no hash can be known. Where they end alike, as here, an opening could read both sides and compare them. That is a second way to work out a run's start, for a log that is refused for a whole retention anyway, and it wasn't built. A restore at each opening, which the manual asks for, avoids it all. The simulation's checker is unchanged, so that seed still fails.

**Tests.** In `internal/capture/node`, `TestHashesPastAnExpiredForkAreSaidNotToBeTheReplicas` holds the note, and that a log with no fork has the replica's hashes. `TestOpenBugAForkWhoseSidesEndAlikeLeavesTheReplicasHashes` is expected to fail.
