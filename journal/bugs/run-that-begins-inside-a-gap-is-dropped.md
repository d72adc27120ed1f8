# A late run that began inside a gap was dropped

**Found by** a schedule of `TestCrowdedSchedules`, in simulation only. It showed in 12 runs of 12, and as often on v0.6.

**How it showed.** A replica gives its own positions, and leaves its first server with no close. On the second, record 41 is lost with a spool while the disks are full. The replica later returns to the first at 129, which reaches the nodes first. Records 42 to 128 then got `ErrInGap`, though they lay intact in a spool.

**Cause.** `Log.jumped` in `internal/cluster/succession` let a run fill a gap only from its first position, and only if another run had begun with that gap.

**Wrong guess.** By reading, the first limit alone was the cause. With that lifted the schedule still failed: the first server had gone on in its old run, so the gap lay inside one.

**Fix.** A run may begin anywhere in a gap of any run that gives its positions. It goes on from the last record before that gap, and so begins with a shorter one, which a third can fill in turn. Readers already took such logs, if the runs arrived in the other order.

**Test.** `TestARunThatBeginsInsideAGapIsSaved` in `internal/capture/node`, and seed 7000000011 in `TestSchedulesThatFailedOnce`. `TestPositionsGivenAgain`, `TestRecordContinuesAndRepeats` and `TestALogIsContinuedAndCompared` had demanded the old refusal. They now demand it of a run that goes back past its own records.

**Cost.** None known. Gaps among automatic positions still can't be filled.
