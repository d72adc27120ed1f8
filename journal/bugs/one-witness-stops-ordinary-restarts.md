# One witness at a time stopped ordinary restarts

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Beside a dead node, another never got ready: after a SIGTERM while its other peer was down, a stop during its start or with a full disk, a new pod, or a joint restart below level 2. And two nodes on one cold snapshot proved each other.

**Cause.** [A fix for rolled-back volumes](../proving-a-disk.md) let a disk have only one witness.

**Fix.** That fix is undone.

**Test.** `TestARebootedNodeDoesWithoutAPeerIfAnotherHeardItStop` and `TestANodeHearsAPeerStopThatHasYetToCallIt` are back.

**Cost.** Two losses are open again.
