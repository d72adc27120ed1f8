# A resync from the drifted replica brought agreement

**Found by** a model tester of answers.

**How it showed.** One of two replicas drifted, and the other was resynced from it. The room got `agree`.

**Cause.** Only the loader's own two lives showed the difference, and a pair of one replica is dropped.

**Fix.** The backstop refuses `agree` as `undecided` over unequal hashes at one cut. That reads only the last 2,048 records. `agree` is also refused if a life differs from the peer's snapshot that replaced it, unless another load makes the same change.

**Test.** `TestAResyncFromTheDriftedReplicaBringsNoAgreement`. It fails on eaa506e6, and with the backstop alone. The tester's script passes.

**Cost and what is left.** The split is not named.
