# A page named a skip that rested on a gap

**Found by** a model tester of the documented limits.

**How it showed.** A parent came one record late, and that record was lost. The page got `skipped`, in a healthy room.

**Cause.** `requireNeverCame` built the refusal, and for a page turned it into a note and a second reading.

**Fix.** A page is refused like any other question, with the skip as its suspect.

**Test.** `TestAPageIsRefusedOverAParentThatMayHaveComeLater`. It replaces a test that demanded the split, and passed before the fix. The tester's script passes.

**Cost and what is left.** A page over a real skip is refused while missing records could hold the parent.
