# Expired rooms stay in the index (open)

**Found by** a model tester's soak, with a retention of 60 s and 15,000 short rooms.

**How it shows.** The blocks stay flat, but a node's index grows by 1.3 KB a room.

**Cause.** Each log keeps its last run's claim and a floor, so that a later run can go on from its position, cut and state hash. Nothing says that none will come.

**Why it is open.** To drop a closed room a retention after its last record has gone takes little code, and no new format, since a claim says when its run closed. But by reading, each of these would then give a wrong answer or a lasting refusal:

| A room that loads again | What it would meet |
| --- | --- |
| With a snapshot whose `from` names a position | Its log starts at 1 again, and in time has that position, with another state. |
| With a snapshot's provenance, or a row in a registry | The run that it names is unknown, and so suspected of being missing. Today it has expired. |
| With positions from its host | All before them is a gap. |
| With no restore | Its hashes start from the empty state. |
| While one home is down, and still has the old runs | Those come back as unheard ones, and move the new run. |

So readers must first learn that a run may have been forgotten, and a log must not use a position twice. Neither was built. The second needs a new stored fact, such as a least position for all logs that open after some time, which level 3 has no place for. And spares keep every claim too, so with five nodes or more a room stays on five. A run that never closed [stays for a like reason](reopening-a-log-often-lags-for-minutes.md).

**Test.** `TestOpenBugAnExpiredRoomStaysInTheIndex` in `internal/capture/node`, expected to fail.
