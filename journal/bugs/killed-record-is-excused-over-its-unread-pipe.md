# A `record` that was killed over an unread pipe was excused by its successor

**Open** for lines that were written in the last two seconds before the kill, and off Linux.

**Found by** a model tester of the recorders.

**How it showed.** `record` hung on a plain pipe while its writer flushed a whole session with a split. It was killed and started again on its spool. The room agreed, with no seal.

**Cause.** A killed `record`'s spool counted as complete, unless [it had waited for room](record-stopped-on-a-full-spool-drops-a-run-untold.md) or had the Node package's tally.

**Fix.** Five times a second `record` notes in shared memory when it last read its pipe, or found it empty. Linux notes when a segment's last process let go of it. If that was a second or more later, sending the spool doesn't answer for its recorder. The first look into the segment settles that, since it overwrites the system's note. The first fix stopped noting at SIGTERM, so a tester's hung `record` that got that before its kill was still excused. It now notes until it exits, and a stop that finds its reader hung leaves the spool partial too.

**Why the rest is open.** What a pipe held at the kill is gone, so a `record` that dies at once leaves the same facts whether or not a run waited there. Taking each such spool for partial would need a seal after every kill, also where the writer sends all that wasn't acknowledged again, which the manual and `faultcheck` both expect to be answered. Such a writer is safe, and so is the Node package, by its tally.

**Cost.** A `record` that is killed after a hang stays silent until it is sealed, even if nothing waited. The segment's label gains eight bytes, which earlier releases ignore.

**Tests.** `TestASpoolWhoseOwnerHungBeforeItWasKilledAnswersForNobody` and `TestARecordThatIsStoppedWhileItsReaderHangsLeavesItsSpoolPartial` in `internal/send/feed`, and `TestASpoolIsPartialIfItsOwnerDiedLongAfterItsLastRead` in `internal/send/spool`. `TestOpenBugASpoolWhoseOwnerWasKilledOverAnUnreadLineAnswersForNobody` is expected to fail.

**A race in that fix.** Its test failed in CI, and then in 46 runs of 300. The system can detach a dead owner a moment after its lock is free, and another recorder's look can be the last detachment. The death then went unjudged. Now any detachment that leaves nobody attached dates it, and failing that the adopter's own time does. Neither is earlier than the death. `TestALookThatOutlastsTheOwnerHidesNoHang` failed without this, and the first test is unchanged.
