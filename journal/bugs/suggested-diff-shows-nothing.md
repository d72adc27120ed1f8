# `bisect` suggested a `diff` that could show nothing

**Found by** the property test of suggested commands, and `ways_of_asking.py`.

**How it showed.** For a lasting `duplicate` it printed "no key differs", and for a drift with no keys it printed none.

**Cause.** A repeat lies where its cut does, which was past the events that the two replicas share.

**Fix.** The pair must both have the events of that cut, or there is no suggestion. Nor is there for a drift with no keys.

**Test.** `TestBounds` in `internal/cli`, "splits that no diff shows".

**Cost.** None.

**What failed on the way.** Nothing.
