# Two hashes of replicas that had drifted alike named one of them

**Found by** a model that followed an open lead.

**How it showed.** Both had the same value that no event had written, and one was behind. The room agreed, and `--hash` named a `drift`.

**Cause.** Only the first hash's drift was looked at.

**Fix.** If drifts add the same to both hashes, they are no part of the page.

**Test.** `TestAPageOfTwoStatesThatHadDriftedAlikeIsOnlyBehind` in `internal/cli`.

**Cost.** None.

**What failed on the way.** Nothing.
