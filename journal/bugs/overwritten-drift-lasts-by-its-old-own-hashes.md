# An overwritten drift lasted by its old own hashes

**Found by** a model tester of answers.

**How it showed.** A key drifted, the own hashes met once, and the key was overwritten. The report had a drift with no replica or key, and `healed: false`.

**Cause.** Own hashes that were never compared again counted as still unequal, so the healed drift was ruled out as their cause.

**Fix.** Own hashes speak only of their cut. If they were last compared before a drift healed, they are its echo, and heal with it.

**Test.** `TestOwnHashesSpeakOnlyOfTheCutAtWhichTheyWereCompared`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** Unrecorded state that drifted at the same moment shows only at the own hashes' next meeting.
