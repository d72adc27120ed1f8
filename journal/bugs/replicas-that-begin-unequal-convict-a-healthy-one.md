# Replicas that begin unequal convict a healthy one

**Found by.** A model tester of the core, in the round of these fixes.

**How it showed.** They already differed when capture began, and one `check` by the wrong replica convicted a healthy one, even against a majority.

**Cause.** Another replica's lineage was taken for a snapshot's source because its cut fitted.

**Fix.** The same as for [a log that opens later](healthy-replicas-blamed-when-their-capture-begins-later.md): a guessed source convicts nobody.

**Test.** `TestReplicasThatBeginUnequalConvictNoHealthyOne` in `internal/debug/verdict`. The test fails on the old code, and the find's script now passes.

**Cost.** None measured.
