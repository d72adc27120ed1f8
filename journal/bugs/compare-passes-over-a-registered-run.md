# `compare` passed a room that a cut-off server had loaded

**Found by:** a model tester of the mending commands

**How it showed:** The registry had the run's row, `bisect` refused, and `compare` said `reproduced`.

**Cause:** It looked only at the known logs' tails, and called no roll.

**Fix:** `compare`, `verify`, `diff`, `state` and `rebuild` take what is missing from `verdict.Cover`, which is a verdict's own flush, measure and roll call with no pass. `inspect.ListAll` is gone. See [one gate for the readers](../one-gate-for-the-readers.md).

**Test:** `TestCompareRefusesOnlyTheRoomsOfASilentRegisteredServer` and `TestAServerThatHasJustFallenSilentCostsCompareOneWait` in `internal/capture/node`.

**Cost:** A measure of each room. [The decision's file](../one-gate-for-the-readers.md) has the times. While a registered recorder is silent, each room costs a read of the registry.
