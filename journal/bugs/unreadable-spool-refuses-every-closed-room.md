# A dead recorder whose spool couldn't be read got every closed room refused

Status: fixed

**Found by** the fault simulation: schedules 309401239 and 9401070. It came with [the wider roll call](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md).

**How it showed.** After a power cut had ruined a spool's header, a whole room elsewhere stayed `unflushed`. In the other schedule each `agree` took 3 s, and 5 s with a node lost.

**Cause.** The next recorder listed that spool as unsent, like a live neighbour's, so the dead one passed for cut off. A roll call also waited 1.5 s for one that had long hung up, and for the last node whenever anyone was absent.

**Fix.** A vouch names the spools that have no owner and can't be read. Their recorders count as dead, but aren't excused, since nobody knows what they held. A roll call waits for one that has hung up only just after that, and for the last node half a second.

**Test.** `TestARecorderWhoseSpoolCannotBeReadIsDeadButNotExcused` in `internal/capture/node`, and both schedules in `TestSchedulesThatFailedOnce`.

**Cost.** None.
