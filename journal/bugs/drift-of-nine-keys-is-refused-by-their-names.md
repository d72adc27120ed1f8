# A drift of nine keys was refused by their names

**Found by** a model tester of this round's fixes.

**How it showed.** A drift at a first check was refused as `earlier` if the key that a peer had written sorted after eight others.

**Cause.** Only eight keys were sought in a peer's records.

**Fix.** The rest are sought together, in one scan.

**Test.** `TestADriftAtAFirstCheckIsNamedWhateverItsKeysAreCalled`. It fails without the fix. The tester's script passes.

**Cost and what is left.** Such a drift may read each peer's lineage once more.
