# Damage in a spent run was never cleared

**Found by** a model tester of the storage.

**How it showed.** A node came back with a rotten block in a run that its peers had forgotten. It listed the damage for good.

**Cause.** Repair skipped spent runs, and the store spared any run with extents, damaged ones too.

**Fix.** Spent runs are dropped whole, as for [the short runs](expiry-turns-sound-short-runs-into-lasting-damage.md), and their damage is not reported meanwhile.

**Test.** `TestRotInASpentRunIsForgotten` in `internal/capture/node`.

**Cost.** None.

**What failed on the way.** At first the runs were forgotten only in the round after the one that brought the oldest run's floor, and the test failed now and then.
