# A late run that begins inside a gap is dropped (open)

**Found by** a schedule of `TestCrowdedSchedules`, in simulation only. It shows in 12 runs of 12, and as often on v0.6.

**How it shows.** A replica gives its own positions. While the disks are full, its recorder loses its spool with record 41, and goes on from 42. The replica later moves to another server at 129, whose run reaches the nodes first. Records 42 to 128 then get `ErrInGap`, though they lay intact in a spool. None had been acknowledged, and the log shows the gap.

**Cause,** by reading. `Log.jumped` in `internal/cluster/succession` lets a run fill a gap only from the gap's first position.

**What would fix it.** A run that begins anywhere in such a gap, with a gap of its own before it. That wasn't tried.

**Test.** `TestOpenBugARunThatBeginsInsideAGapIsSaved` in `internal/lab/faultsim`, expected to fail.
