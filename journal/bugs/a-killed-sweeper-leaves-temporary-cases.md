# A killed sweeper left cases that outlived an erasure

**Found by** a model reader of the code, with no script.

**How it showed.** Their folders stayed in the temporary directory.

**Cause.** Only a deferred call removed them.

**Fix.** A scratch file is unlinked before anything is written to it.

**Test.** `TestAKillWouldLeaveNoCaseOnDisk`

**Cost.** Folders named `splitpoint-case-*` that an earlier release left must be deleted by hand.
