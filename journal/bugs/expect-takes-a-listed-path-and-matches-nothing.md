# `expect` takes a listed path, and matches nothing

**Found by** a model tester of reports (Y22).

**How it shows.** A path that is copied from `splits` or a report, such as `sheet:*.cells[].bold`, is called "in force". Its split still pages.

**Cause.** Reports write `[0]`, `[]` and `sheet:*`. An expectation knows only dots, and `*` as a whole part.

**Fix.** An expectation reads `[]`, `[0]` and a part that ends in `*` as reports mean them, and also literally, as before. A path with a remark such as `(reordered)` is turned down, since an expectation would cover more than that says.

**Test.** Six cases of `TestExplain`, and `TestAPathWithAReportsRemarkIsTurnedDown`. They fail without the fix, and the script now passes.

**Cost.** An expectation of that form which v0.6 took begins to match.
