# "The keys that still differ" showed an old cut as the present

**Found by** a model tester of `serve` (Y4).

**How it showed.** After a resync, a saved page's link said that two replicas "differ in 1 key", while `diff` found none.

**Cause.** The step was bounded and still said "still". Neither the page nor its JSON had the bound.

**Fix.** A bounded step is "the keys that differed there". Its page has the bounds in its heading and links to the present, and its JSON has `at`.

**Cost.** None.

**Test.** `TestTheKeysOfAnEarlierCutAreNotShownAsThePresent` in `internal/debug/serve`.
