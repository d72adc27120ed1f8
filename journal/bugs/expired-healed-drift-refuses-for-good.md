# A drift that healed and expired refuses for good

**Found by.** A model tester of the verdicts.

**How it showed.** A sound room was refused as `expired` from then on, with a text that said that the replicas differed.

**Cause.** The running hash keeps a drift's offset. An expired split that lasts on an idle key leaves the same records and checkpoints, so `agree` would be wrong there.

**Fix.** The text was false, and is mended: it says that the hashes differ, that either may be why, and that a `check` on each replica settles it. The refusal stays.

**Test.** `TestADriftThatHasExpiredIsRefusedUntilACheck` in `internal/debug/verdict`, which fails on the old code. It replaces the find's script, which demands `agree` with no check and still fails.
