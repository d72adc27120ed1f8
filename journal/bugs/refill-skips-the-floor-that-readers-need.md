# A refill skipped the floor that readers need

**Found by** a model tester of the storage.

**How it showed.** After an outage and a refill, with one more node down, half of the rooms could be neither read nor continued.

**Cause.** Readers begin at the oldest run's floor. A node that still held all of that run took no peer's floor, so there might be one copy.

**Fix.** Repair always takes the oldest run's floor.

**Test.** `TestEveryHomeGetsTheFloorAtWhichReadersBegin` in `internal/capture/node`.

**Cost.** None.
