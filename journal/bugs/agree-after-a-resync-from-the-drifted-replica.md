# A resync from the drifted replica brought agreement

**Found by** a model tester of answers.

**How it showed.** One of two replicas drifted, and the other was resynced from it. The room got `agree`.

**Cause.** Only the loader's own two lives showed the difference, and a pair of one replica is dropped.

**Fix.** The backstop refuses `agree` as `undecided` over unequal hashes at one cut.

**Test.** `TestAResyncFromTheDriftedReplicaBringsNoAgreement`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** The cause is not mended, so the split is not named, and a sign of it that lies before the last 2,048 records is missed.
