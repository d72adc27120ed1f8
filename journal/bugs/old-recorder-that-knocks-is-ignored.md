# An old recorder that knocks is ignored

**Found by** a model auditor of the documented limits.

**How it showed.** `bisect` agreed over a split on a recorder of 34e9928, which the nodes turned away.

**Cause.** The code that noticed such recorders had been removed.

**Fix.** Its credential and address go on the roll, until a seal or a successor there. A first try with seals alone failed the upgrade test. Of two old recorders at one address, a paused one is still excused by the other's successor.

**Test.** `TestARecorderThatIsTurnedAwayIsSilentUntilItIsSealedOrReplaced`. It failed without the fix, and the tester's script passes.

**Cost.** It refuses what any silent recorder does.
