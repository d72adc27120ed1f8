# `state` and `diff` missed a key that an event only read

**Found by** a model tester of the readers.

**How it showed.** A key appeared outside the reducer, and one event read it. After 256 more records, `diff` said that no key differs.

**Cause.** The search for keys stopped once they added up to the running hash, which lacks a key that no event changed.

**Fix.** It stops only once it has also met a check or a restore, or the life's first record, or every key that the index lists as drifted.

**Test.** `TestAStateHasTheKeyThatAnEventOnlyFound`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** A log with no check and no complete index is read to its start. `diff --quick` still goes by the hashes.
