# `replay` forgot a restored key named `*`

**Found by.** A model tester of recorders and packages.

**How it showed.** It printed other hashes than `cat` for a healthy log.

**Cause.** It took that key for a whole state's by its name.

**Fix.** It goes by the record's kind.

**Test.** `TestReplayKeepsARestoredKeyThatIsNamedLikeAWholeState`, which failed without the fix.

**Cost.** None.
