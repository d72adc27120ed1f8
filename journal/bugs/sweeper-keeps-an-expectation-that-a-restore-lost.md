# After a restore, sweepers kept an expectation that nobody could list or withdraw

**Found by** a model tester of the operator's steps.

**How it showed.** All nodes were restored from a backup older than an expectation. The running sweeper went on silencing splits by it.

**Cause.** A sweeper only ever merged what it heard into its copy.

**Fix.** A quorum's list replaces the copy. Only a partial one is merged.

**Test.** `TestTheNodesListOfExpectationsReplacesASweepersCopy` tests that rule alone. The tester's script has the restore.

**Cost.** An expectation that a failed command left on one node may come and go until repair has spread it.
