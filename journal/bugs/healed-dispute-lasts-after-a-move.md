# A dispute that healed after a move is said to last, and hides the split that does

**Found by.** A model tester of the verdicts.

**How it showed.** An event was `content` or `disputed` on a key. One replica then moved to a new name, a later event overwrote the key, and the key split again. The first split got `healed: false`, and the second wasn't named. `--exhaustive` said the same.

**Cause.** The old log ended while the key differed, so its incident never healed. `damage.CarriedOn` then took any later difference on that key, between heirs of the two records, as the same one.

**Fix.** A difference doesn't carry a split on if that split was seen to heal between the same two lineages.

**Test.** `TestASplitThatHealedAfterAMoveDoesNotLastByALaterOne` in `internal/debug/verdict`. It failed without the fix, and the find's script now passes.

**Cost.** None.
