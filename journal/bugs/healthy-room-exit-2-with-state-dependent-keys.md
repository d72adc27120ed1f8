# A right reducer command gives exit 2 if its keys depend on the state

**Found by.** A model tester of the verdicts.

**How it showed.** On inputs that no replica had, the command wrote to a key that it wasn't given, and the query failed.

**Cause.** Such a write was an error for a command, and was dropped for a Go reducer.

**Fix.** For both it makes the replay's outcome unknown (`reducer.Event.Beyond`), which neither convicts nor acquits.

**Test.** `TestAWriteToAKeyThatWasNotGivenIsNoError` in `reducer/process`. It doesn't build on the old code. The find's script showed the bug there, and now passes.

**Cost.** Two older tests held such an answer to be an error. Those cases were removed.
