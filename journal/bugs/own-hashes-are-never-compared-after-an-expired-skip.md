# Own hashes were never compared after a skip had expired

**Found by** a model tester of answers.

**How it showed.** A healed skip expired, and the own hashes later differed. The room got `agree`.

**Cause.** With no record left, the hole never became a skip, so one lane stayed an event short for good.

**Fix.** A lane that begins past retention counts its first holes in its own hashes, as a late log counts its first cut.

**Test.** `TestOwnHashesAreComparedOnceASkipHasExpired`. It fails with the backstop alone. The tester's script passes.

**Cost and what is left.** None known.
