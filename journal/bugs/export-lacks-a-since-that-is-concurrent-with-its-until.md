# An export refused its own range if its `--since` was concurrent with its `--until`

**Found by** the property test of exports, on new seeds.

**How it showed.** `bisect` on the file refused as `unflushed`, where the source agreed.

**Cause.** The log of `--since` was cut at the events of `--until`, before that position.

**Fix.** It is kept through the position.

**Test.** `TestAnExportAnswersForAnyTwoReplicas` in `internal/cli`, seed 101405.

**Cost.** None.

**What failed on the way.** Nothing.
