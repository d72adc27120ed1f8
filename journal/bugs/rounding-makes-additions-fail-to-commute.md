# Rounding made additions fail to commute

**Found by** a model tester of the readers, in a rollout of `--exact-decimals`. Random ledgers then showed it with no such flag, wherever one replica was behind.

**How it showed.** A healthy ledger that only adds decimals of 16 digits got an `order` split.

**Cause.** Each step of a replay is rounded as its record was, so two orders are rounded at different points.

**Tried.** Refusing where only some of the four records have exact decimals left 4 false splits in 700 rooms, of which 3 had no flag at all.

**Fix.** Among long numbers, the gate replays both orders with no rounding, and refuses if they then commute. Doubles that really don't commute differ there too, so they are still named. None of the 700 rooms now gets a split.

**Tests.** `TestRoundingMakesNoAdditionsFailToCommute` and `TestDoublesThatDoNotCommuteAreStillNamed` in `internal/cli`, and the tester's script.

**Cost.** Four more replays for each such split. About a quarter of those ledgers are `undecided`, nearly all as before.
