# A hung disk lists closed logs as silent

**Found by** a model tester of the cluster under load.

**How it showed.** While a node's disk hung, `seal --dry-run` listed logs that were closed.

**Cause.** One node's word listed a log.

**Fix.** If a home that answers doesn't list it, the room's head decides.

**Test.** `TestOneHomeThatLacksACloseListsNoLogAsSilent`. It failed without the fix, and the tester's script passes.

**Cost.** A head for each such log.
