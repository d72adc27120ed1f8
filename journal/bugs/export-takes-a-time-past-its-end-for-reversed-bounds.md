# An export called a time past its end a wrong call

**Found by** the property test of exports, in 1 of 2,000 rooms on new seeds.

**How it showed.** With a `--since` position it exited 2, where the source agreed.

**Cause.** A record with a slow clock put that position before the time, and the file had left it out.

**Fix.** Bounds that seem reversed are refused as `unflushed` if the file doesn't vouch for the time.

**Test.** `TestAnExportAnswersForAnyTwoReplicas` in `internal/cli`, seed 200012.

**Cost.** None.

**What failed on the way.** Nothing.
