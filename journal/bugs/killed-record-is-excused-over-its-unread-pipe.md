# A `record` that was killed over an unread pipe was excused by its successor

**Open** if `record` has yet to read a line with no position. Lines from the last two seconds before the kill then go unnoticed, and off Linux any.

**Found by** a model tester of the recorders.

**How it showed.** `record` hung on a plain pipe while its writer flushed a whole session with a split. It was killed and started again on its spool. The room agreed, with no seal.

**Cause.** A killed `record`'s spool counted as complete, unless [it had waited for room](record-stopped-on-a-full-spool-drops-a-run-untold.md) or had the Node package's tally.

**Fix.** Five times a second `record` notes in shared memory when it last read its pipe, or found it empty. Linux notes when a segment's last process let go of it. If that was a second or more later, sending the spool doesn't answer for its recorder. The first look into the segment settles that, since it overwrites the system's note. The first fix stopped noting at SIGTERM, so a tester's hung `record` that got that before its kill was still excused. It now notes until it exits, and a stop that finds its reader hung leaves the spool partial too.

**A second fix, for writers with no positions.** The tester's writer was one. Such a writer can give no line again, so what its pipe held is lost for good. From its first line on, a kill leaves the spool partial, however short the hang and on any system. The mark goes when the input ends, or `record` stops in order. A writer that waits for the answer to each `open` line can leave no run unread, and is spared. So is the Node package, by its tally. At first only a log that began with a state counted, and a tester got `agree` with one that went on after a check: `TestSoDoesOneWhoseWriterWentOnAfterACheck`.

**Why the rest is open.** What a pipe held at the kill is gone, so a `record` that dies at once leaves the same facts whether or not a run waited there. A writer with positions is safe if it sends all that wasn't acknowledged again, but nothing shows whether it has.

| Option | Why not |
| --- | --- |
| Every killed `record` on a live pipe leaves a partial spool | A writer that does send its lines again would get every closed room refused until a seal. Continuing after a kill is promised to it. So would the kill of one that had been given nothing. |
| Date the death more finely | Linux gives whole seconds, and a shorter stall than one second is usual on a busy machine. |
| A second process holds the pipe, and looks into it after the death | A kill of the service or the container takes that process too. It also needs the lines that `record` had read and not yet spooled. Weighed, and not built. |

**Cost.** A `record` that is killed after a hang, or behind a writer with no positions, stays silent until it is sealed, even if nothing waited. With no registry, closed rooms are refused meanwhile. The manual already asked for that seal, for the sake of its own rooms. The segment's label gains eight bytes, which earlier releases ignore.

**Tests.** `TestASpoolWhoseWriterGivesNoPositionsAnswersForNobodyAfterAKill`, `TestASpoolWhoseOwnerHungBeforeItWasKilledAnswersForNobody` and `TestARecordThatIsStoppedWhileItsReaderHangsLeavesItsSpoolPartial` in `internal/send/feed`, and `TestASpoolIsPartialIfItsOwnerDiedLongAfterItsLastRead` in `internal/send/spool`. `TestOpenBugASpoolWhoseOwnerWasKilledOverAnUnreadLineAnswersForNobody` is expected to fail.

**A race in that fix.** Its test failed in CI, and then in 46 runs of 300. The system can detach a dead owner a moment after its lock is free, and another recorder's look can be the last detachment. The death then went unjudged. Now any detachment that leaves nobody attached dates it, and failing that the adopter's own time does. Neither is earlier than the death. `TestALookThatOutlastsTheOwnerHidesNoHang` failed without this, and the first test is unchanged.
