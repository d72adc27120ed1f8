# A healed drift was named again as a lasting split

**Found by.** `bench day` on 98968dba, in 1 of 954 answers. The overload and the sweeper's marks, which were first suspected, had no part in it: the room's export gives that answer at 27 of 132 values of `--until`.

**How it showed.** All logs opened with a restore that gave only a hash. A key drifted before its first use, a check followed, and then a resync. The report named the drift, as healed. While events were in flight it also named a drift with no key at the check, as `lasting` with `healed: null`.

**Cause.** The pass takes what events found changed out of a check's change. It has no earlier value of such a cold key, whose drift only the verdict finds, from another replica's value. So one change made two findings, and the second's healing was proved at fewer cuts.

**Fix.** A hash whose whole change is that of a cold drift since the last hash is that drift's effect. It can still show that the drift lasts, but adds no doubt of its own.

**Tests.** `TestACheckThatShowsAColdDriftAgainIsNoSecondSplit`.

**Left.** By reading, a check that shows two cold drifts at once is still a third finding.
