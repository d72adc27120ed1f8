# `--check-fix` passed a reducer that splits on a new key

**Found by** a model tester of plain use.

**How it showed.** A reducer that mended one key and split a new one got "the fix works".

**Cause.** Only the keys of the old records were compared, and `beyond` was ignored.

**Fix.** If any replay of the culprit's events goes beyond its keys, the fix can't be tested, and the exit status is 2.

**Test.** `TestAFixThatUsesAnotherKeyIsUnknown`. It fails on eaa506e6. The tester's script passes.

**Cost and what is left.** Such a fix needs new records. A Go reducer reports only writes to other keys, so one that merely reads or deletes another key is not noticed.
