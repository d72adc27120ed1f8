# A bare hash may recur on a third replica

**Found by** a model tester who read the fix for missing runs.

**How it showed.** Two bare hashes got `agree` while the replica that reported one was cut off.

**Cause.** Only the two logs where they were found were checked for what is missing.

**Fix.** Every log that a hash may be on is.

**Test.** `TestAHashWithNoReplicaMayRecurOnAThirdThatIsSilent`. It failed without the fix, and the tester's script passes.

**Cost.** Bare hashes that have not diverged are refused more often.
