# `cat` and `export` say "no such replica" for one whose recorder is silent

Status: fixed

**Found by.** A model tester of the cluster under faults.

**How it showed.** A replica joined on a paused recorder. `bisect` refused as `unflushed`, and the other readers exited 2.

**Cause.** Only `bisect` called the roll on an unknown name.

**Fix.** Every reader does, and tries once more if all recorders answer.

**Test.** `TestAnUnknownReplicaIsRefusedWhileARecorderIsSilent` in `internal/cli`.

**Cost.** A mistyped name waits for the roll call, and exits 3 while any recorder is silent.
