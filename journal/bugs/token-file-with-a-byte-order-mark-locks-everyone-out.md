# A token file with a byte order mark locked everyone out

**Found by.** A model tester who followed the manual.

**How it showed.** `serve` answered 401 to the token that the file shows. Such a cluster file gave a riddle.

**Cause.** Both were read as bytes.

**Fix.** `disk.ReadText` reads them, and a webhook's template.

**Test.** `TestItServesTLSWithALastingToken`, and `TestServeAnswersOnceTheNodesOfItsFileAreGone` for UTF-16. It failed without the fix, and the script now passes.

**Cost.** None. PEM files are still read by package tls alone.
