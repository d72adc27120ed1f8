# A reducer command that holds states and hangs in some rooms stops the sweep of the others

**Found by.** A model tester of the connectors.

**How it showed.** A command that holds states hung in 24 rooms, and another room's split wasn't listed in 65 s.

**Cause.** Requests by handle kept one of eight locks for the whole timeout, outside the watch that moves slow requests aside.

**Fix.** Both kinds of request go through one `ask`. Those that wait for a slow copy get `ErrUnloaded` and load their state elsewhere. If the copy answers, it keeps the slow request's state and drops those given up.

**Test.** `TestHungStatesDoNotHoldUpOthers` in `reducer/process`. It failed without the fix, and the find's script now passes.

**Cost.** A request of over a second makes its copy's other states load again.

**What failed on the way.** Retiring a slow copy would never let a large document finish loading.
