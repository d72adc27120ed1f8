# An answer depends on the order in which incidents closed

**Found by.** A model developer, when a change to the order in which lanes end made a specimen fail.

**How it showed.** Two replicas opened with a state that was linked to a third's, and their own hashes differed from its. The same three incidents gave a `drift` in one order and a refusal in another, so a listing could lack the culprit that `bisect` named.

**Cause.** Two pairs saw the split at the same records, and only one knew where the hashes had last been equal. `compareSightings` called them equal, so the first to close stood for the finding.

**Fix.** Of those, the one that knows the later agreement stands for it.

**Test.** `TestTheOrderInWhichIncidentsCloseChangesNoFinding` in `internal/debug/verdict`, which failed without the fix. In a trial build that shuffled the incidents, all specimens and six rooms of each scenario then passed. Reversed and with no fix, one specimen had failed.

**Cost.** None. Which two replicas the words of some refusals name still follows that order.
