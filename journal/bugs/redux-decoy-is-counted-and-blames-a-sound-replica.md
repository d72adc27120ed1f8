# The Redux reducer command counted its own decoy

**Found by** a model tester of the packages.

**How it showed.** At a table for two, one player sat down where another moved. The `order` split was called `misapplied`.

**Cause.** On the keys of both events the reducer counted the seats, and the decoy was one more.

**Fix.** There is no decoy. A replay that lists a collection of which it wasn't given all is unknown.

**Test.** "a count beside another replica's keys blames nobody", which failed without the fix.

**Cost.** `bisect` can't replay most of v0.6's Redux records, which have only a few members. `compare` and `rebuild` fetch the state for them, as before.
