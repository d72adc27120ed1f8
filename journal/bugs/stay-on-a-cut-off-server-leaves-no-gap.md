# A replica's stay on a cut-off server left no gap

Status: fixed

**Found by** a model tester of the cluster.

**How it showed.** A replica with automatic positions moved to a server that was cut off, misapplied an event there, and moved on to a healthy one, resynced or rolled back. Its log read as whole, so `bisect` agreed, or named a later event as the earliest.

**Cause.** The roll was called only for a run that might follow a log's last one. One may as well lie before any later run, and after a rollback no record hints at it.

**Fix.** A node's head says through when every recorder on its roll has vouched for the room. The starts of the runs that began later are `source.Log.Unproved`. A verdict that rests on one calls the roll, and is `unflushed` while a recorder is cut off. So is the answer that a hash is nowhere in such a log. An export keeps those positions.

**Test.** `TestARunOnARecorderThatIsCutOffMayLieBetweenOthers` in `internal/capture/node`. `TestARecorderThatIsCutOffLeavesOtherRoomsTheirVerdicts` has the opposite cases.

**Cost.** While a recorder is paused or cut off, rooms with a log that was opened again since, with automatic positions, are refused. A node that has restarted knows no vouch of that recorder, and then that is every room with such a run. With no fault, a verdict within a few seconds of an opening waits for a roll call. The head's reply and an export's manifest have one more optional field each.

**What it rests on.** A run's start is compared with a node's clock, with a second to spare. The slowest of the answering nodes' clocks counts. If the recorder that opened the later run was further behind than that, a stay that lay within its error can be missed.

**What failed on the way.** On paper, calling the roll for every run's start. One paused server would then have refused nearly all rooms, and every verdict would have waited for all recorders. The first form of the fix crashed on `--hash`, whose range has no part in each log: `TestAPageWaitsOnlyForARunThatMayLieBeforeItsStates`.
