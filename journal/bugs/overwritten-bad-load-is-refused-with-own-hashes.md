# An overwritten bad load was refused for its own hashes

**Found by** a model tester of answers.

**How it showed.** A restart spoiled a key that was then overwritten. The room was refused as `undecided`, which hid a later fault.

**Cause.** The own hashes, never compared again, stood as a split of their own, and the gate refused that.

**Fix.** The same as for [an overwritten drift](overwritten-drift-lasts-by-its-old-own-hashes.md).

**Test.** `TestOwnHashesSpeakOnlyOfTheCutAtWhichTheyWereCompared`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** None is known.
