# `rebuild` refused an event that creates a key

**Found by:** a model tester who had only the docs, with a shop under Redux Toolkit

**How it showed:** A bug had spoilt a room's stock, so a replica turned down an order that the right state accepts. `rebuild` exited 3 on two of that room's three replicas: the reducer wrote a key that no record named.

**Cause:** A reducer's answer said only that it had gone beyond its keys, and not to which.

**Fix:** A replay can ask for those keys' names. `rebuild` knows the whole state, so they are absent, and it asks again with them.

**Test:** `TestRebuildGivesAMendedReducerTheKeysThatItNeeds` in `internal/cli`, which had asked for the refusal, and failed once it asked for the state.
