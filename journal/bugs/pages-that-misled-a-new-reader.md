# Pages that misled a new reader

**Found by.** A model tester with a browser.

**How it showed.** Runs of spaces read as one. A large event's page left out the key or the part of a payload that differs. A saved address of two hashes led to another event once they recurred, and a page's case led with an earlier split. Slips in a hash, a room or a filter got no plain words or no form. Incidents that may last were counted as unhealed. An erased room's case gave 422, an expired room had no link to its kept incidents, and narrow columns broke words.

**Cause.** Each page was tried only with small, well-typed input.

**Fix.** An answer to two hashes leads to the address that names their time, unless it lists other places. A first try named their positions, and a model tester of that fix showed that a late run moves those. A case holds the split that the report leads with. A page leaves out sound keys first. The rest are in the templates, the style sheets and the messages.

**Test.** `pages_test.go` and `browser_test.go` in package serve. Those for spaces, slips, forms, large events, the address and the case failed without the fix. The counts, the 410, the links to kept incidents and the columns have no test that was seen to fail.

**Cost.** A page about two hashes is judged twice.
