# `diff` split a healthy stored room

**Found by** a model tester of [the fix to the readers](readers-take-a-logs-start-for-a-difference.md).

**How it showed.** One replica had applied the first event on a stored key, and its peer had yet to. `diff` called the key absent on the peer.

**Cause.** Only a listing counted as a sign of a stored key.

**Fix.** So does a key's first event, if it found a value.

**Test.** A case of `TestNoKeyIsAbsentThatALogMayHaveBegunWith`, seen to fail without the fix. The tester's script passes.
