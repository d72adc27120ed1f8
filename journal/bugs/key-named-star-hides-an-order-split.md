# A key named `*` is taken for a whole state

**Found by.** Three model testers: of the verdicts, the guards and the clients.

**How it showed.** An `order` split on it was refused as `reducer`.

**Cause.** A whole state was recognised by its key's name.

**Fix.** The judge and the lineages ask the record whether it is whole.

**Test.** `TestAKeyMayBeNamedLikeAWholeState` in `internal/debug/verdict`. The test fails on the old code, and the finds' scripts now pass.

**Cost.** None measured.
