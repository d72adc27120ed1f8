# A page's case named another culprit than the page

**Found by** a model tester of `serve` (Y3).

**How it showed.** A live page named a:9. After one more write, "download the case" saved a case of a:4.

**Cause.** The link held only the question, which was asked anew. A late run could do the same to any page.

**Fix.** The link also names the split, in `of`. If the question now leads with another, the case is that of the named incident. If that can't be proved, or blames another replica, there is a 409 and no file.

**Cost.** A second query, where the answer has changed.

**Test.** `TestAPagesCaseIsOfTheSplitThatThePageShowed` in `internal/debug/serve`.
