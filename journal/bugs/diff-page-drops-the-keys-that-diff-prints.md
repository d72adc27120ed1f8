# `serve`'s diff dropped the keys that `diff` prints

**Found by.** A model tester of access and of `serve`.

**How it showed.** After a restore with only a hash, the page gave 422 and no key, and the command exited 2.

**Cause.** An uncaptured snapshot wasn't among the errors that count as missing history.

**Fix.** It is now, for every reader.

**Test.** `TestADiffGivesItsKeysThoughASnapshotIsUnknown`. It failed without the fix, and the script now passes.

**Cost.** `state` and `diff` exit 3 there, not 2.
