# An event that all replicas rejected cost a split its verdict

**Found by.** A model tester of hosts.

**How it showed.** An `order` split was refused as `reducer`, and `replay` of a healthy log exited 2.

**Cause.** The Node package records the rejection, and its reducer's `rejected` counted as failing to reproduce that.

**Fix.** `serveReducer` adds `"threw":true`, with which a rejection reproduces a record that changed nothing. One that came after a change is answered as any throw.

**Test.** "an event that all reject replays as it was recorded", which failed without the fix.

**Cost.** None known.
