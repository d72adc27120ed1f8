# One rotten block moved a time bound

**Found by.** A model tester of suspected faults.

**How it showed.** With one flipped bit on one node, `cat --since TIME` left out records, and `bisect --since TIME`
agreed over a split.

**Cause.** `Store.SeekTime` went on past a block that it couldn't read, and the reader took that one node's word.

**Fix.** A seek fails at damage. The reader names the positions that it counts on each node for, and the node fails
unless it held them before and after its search. The reader then asks elsewhere. For an earlier release's reader, a
node fails if it isn't ready or has damage in the range.

**Test.** `TestASeekDoesNotPassOverABlockThatItCannotRead` and `TestASeekCountsOnlyOnWhatANodeHasSearched`. Both
failed before the fix, and the tester's script now passes.

**Cost and what is left.** A seek describes its log twice. A node of the last release answers as before until it is
upgraded. The search for a checkpoint is unchanged: it falls back on an earlier one.
