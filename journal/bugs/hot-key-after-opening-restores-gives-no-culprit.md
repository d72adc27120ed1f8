# After opening restores, no fault on a busy key is named

**Found by.** A model tester of the verdicts.

**How it showed.** If logs began with restores in a running room, a skip, duplicate, drift or order split on a key that never matched got no culprit. So it was past retention with `--exhaustive`.

**Cause.** A stretch had one `blind` flag, and on a busy key the first stretch is the whole room.

**Fix.** Blindness is decided for each fault: it is sure if it came after all that the other side has lost (`judge/floats.go`). Orders are judged in blind stretches too.

**Test.** `TestAFaultOnABusyKeyIsNamedAfterOpeningRestores` and `TestAFaultOnABusyKeyIsNamedInLogsWithNoRestore` in `internal/debug/verdict`. They fail on the old code, and both finds' scripts now pass.

**Cost.** Reads of cuts for each fault in a blind stretch.
