# A room whose log was opened every few seconds was never handed off

**Found by:** a model tester of the storage

**How it showed:** `admin drain` waited for as long as the room was in use. Under a retention of 30 s, `admin remove` was seen to take three times as long as usual.

**Cause:** A room was dropped only if its summary was the same at two receipts. That covers the claims, which a spare goes on getting and keeps anyway, and where expiry stands.

**Fix:** A room is dropped if it has gained no record since the first receipt. Claims count only on a node that will drop them too. Shedding no longer passes over a run with one extent.

**Test:** `TestADrainEndsThoughALogIsOpenedAgainAndAgain` and `TestADrainDoesNotWaitForARoomToStopExpiring` in `internal/capture/node`.

**Cost:** None.

**What failed on the way:** Nothing.
