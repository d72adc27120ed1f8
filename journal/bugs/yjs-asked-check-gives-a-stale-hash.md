# The check that `bisect` asked of a Yjs replica gave a stale hash

**Found by** a model tester of hosts. `bisect` agreed over an object that was changed in place.

**Cause.** The check logged the cached hash.

**Fix.** It saves the document, which hashes it anew.

**Test.** "a check that the recorder asks for reads the document" fails without the fix.

**Cost and what is left.** Each asked check walks and encodes the whole document.
