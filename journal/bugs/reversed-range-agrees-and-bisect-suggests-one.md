# `bisect` agreed on bounds in the wrong order, and suggested them

**Found by.** A model tester who followed leads on the answers.

**How it showed.** A refusal's first command had `--since` after `--until`, and gave `agree`.

**Cause.** Each bound was checked alone.

**Fix.** Bounds are a wrong call if each position among them lies outside the other bound. A range is suggested only once it has been judged with nothing missing.

**Test.** `internal/cli/bounds_test.go`, `TestBounds`, "bounds in the wrong order" and "an --until in a gap". It failed without the fix, and the find's script now passes.

**Cost.** None known.

**What failed on the way.** Nothing.
