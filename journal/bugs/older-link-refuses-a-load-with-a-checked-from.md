# An older link refuses a load whose `from` names a check

**Status: fixed.** A needless refusal, which [the rule for untraced snapshots](../untraced-snapshots.md) had just brought. Found by a model tester of that change, on the real programs.

**How it showed.** Capture is turned on server by server, so the logs open at different events, with hashes. Later a joiner spoils a snapshot whose `from` names a check. That was refused as `undecided` and not listed, until the openings expired.

**Cause.** The source's opening is untraced. A drift with no key at a restore names no last sound record, so that opening seemed able to carry it.

**Fix.** The check that the restore names, and differs from, is that record.

**Test.** `TestALoadThatDiffersFromItsNamedCheckRestsOnNoOlderLink`, which failed without the fix, and the tester's script. It costs nothing.
