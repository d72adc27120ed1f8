# A replica that moved during the upgrade got its runs in the wrong order

**Found by** a model tester of the operator's tools.

**How it showed.** A replica moved from an upgraded server to one that still spooled. `cat` gave events 1-100, 151-200, 101-150, and a healthy room had a `drift` for good.

**Cause.** A run that the first release never opened got an epoch below every new one, since low epochs are how readers know that its long numbers may be rounded.

**Fix.** Such a run is dated by its first record. Its epoch bears a mark in its low 22 bits, which says that it is rounded. It also counts as [undated](clock-set-right-between-restarts-misorders-runs.md), so a wrong time refuses where values don't join.

**Test.** `TestAnOldRecorderThatIsLeftRunningSpoolsRunsThatKeepTheirPlace` in `internal/lab/upgrade`, room "moving".

**Cost.** An epoch that was pushed behind another bears the mark by chance about once in four million times. That run then compares long numbers as rounded.
