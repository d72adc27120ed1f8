# A drift deep in a value took minutes

**Found by.** A model tester of access and of `serve`.

**How it showed.** One number drifted in 1.3 MB inside 500 arrays.

**Cause.** Each level compared and printed all that lay below it.

**Fix.** Each part gets a digest, in one pass.

**Test.** `TestAChangeCostsNoMoreForLyingDeep`. It failed without the fix, and the script now passes.

**Cost.** A hash for each part of a value that differs.
