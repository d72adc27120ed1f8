# With the recipe for operational transformation, one wrong transform is posted twice at every later check

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A client's shown state stayed wrong. Each check of it was posted as a drift, and so was each event after one. `bisect` called the first drift healed.

**Cause.** The recipe put two states in one log: events on the confirmed one, and checks of the shown one. Those are just the records of a client that drifts and recovers each time, so the debugger can't answer otherwise.

**Fix.** The recipe has a fourth step, which keeps a log to one state. The program is unchanged.

**Test.** `TestDocuments` in `internal/lab/acceptance` runs the recipe's new example. The find's script writes the lines of the old recipe, so it still shows.

**Cost.** A client that follows the old recipe must be changed.
