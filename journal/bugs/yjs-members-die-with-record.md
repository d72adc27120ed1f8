# A Yjs list of members died with `record`

**Found by.** A model tester of the Node and Yjs packages.

**How it showed.** `record` was killed before it had read a `setMembers`. `bisect` agreed without a member that was never captured.

**Cause.** That line has no position, so no gap showed its loss, and the replica didn't keep the list.

**Fix.** The replica lists its members again whenever lines may have been lost, as a Node log does.

**Test.** "the members are listed again when lines may have been lost", which failed without the fix.
