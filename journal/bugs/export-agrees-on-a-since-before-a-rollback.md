# An export agreed on a `--since` position from before a rollback

**Found by** the property test of exports, in 1 of 2,000 rooms on new seeds.

**How it showed.** The file's own bound lay after the rollback. An earlier position on that log got `agree`, where the source named a split.

**Cause.** The position's cut was inside the file's range, but that log applies older events again after it, and the others' records of those were left out.

**Fix.** A position is refused if its log later restores a cut from before the file's range.

**Test.** `TestAnExportAnswersForAnyTwoReplicas` in `internal/cli`, seed 201989.

**Cost.** None.

**What failed on the way.** Nothing.
