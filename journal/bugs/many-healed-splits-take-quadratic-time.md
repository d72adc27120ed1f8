# Many healed splits took time by their square

**Found by** a model tester of answers.

**How it showed.** After a resync, a room with 120,000 splits had no answer in 200 s.

**Cause.** Three proofs of healing went through all splits for each split.

**Fix.** Drifts are indexed by their place, and what concerns a root or a lineage is worked out once.

**Test.** `TestManyHealedSplitsTakeLinearTime`. Without the change, eight times the splits took 84 times the CPU, and with it 7. The tester's script passes.

**Cost and what is left.** Proofs for unhealed drifts that only hashes show still go through all splits.
