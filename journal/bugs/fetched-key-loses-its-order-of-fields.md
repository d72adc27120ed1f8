# A fetched key was replayed with sorted fields

**Found by:** a model tester of the readers

**How it showed:** A fix read the first field of a key that no record of the event listed. `compare` said `reproduced` of a damaged room, and `rebuild` kept the damage.

**Cause:** A record has the order only of its own values, and other orders were tried only if a replay departed from it.

**Fix:** A replay that has fetched an object by name is tried in two other orders, and is unknown if they matter.

**Test:** `TestAFetchedKeyHasNoKnownOrderOfFields` in `internal/cli`.

**Cost:** Up to three more calls for such an event. An outcome that only a third order changes is still missed.
