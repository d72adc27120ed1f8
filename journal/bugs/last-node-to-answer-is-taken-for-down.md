# After a restart of all nodes, the last one to answer was taken for down

**Found by** `TestSuite` in `internal/lab/bench`, which failed now and then under load.

**How it showed.** A healthy room was refused: "a node has restarted while another is down". No node was down.

**Cause.** The benchmark stops all three nodes to measure their folders, and starts them again just before its questions. A node can be ready before it has met both peers, and until then it says that its restart is unconfirmed without the other. A poll ends once two nodes have answered, and `noteRestarts` took the third for absent though its answer was on the way. It is older than the work on round trips: the new test fails at 9a32fc4f too.

**Fix.** A poll for a head also lingers for a node without which an answering one can't confirm its restart. It is the wait that a home with unexpired records gets: half a second at most, and none for five seconds after one in vain.

**Test.** `TestANodeThatIsOnlyTheLastToAnswerIsntTakenForDown` was refused without the fix. `TestSuite` failed in 1 of 12 runs on a loaded machine before, and in none of 42 after, which is too few to prove more than the new test does.

**Cost.** Half a second for a question beside a silent node, but only after an unconfirmed restart. A node that is slower than that still counts as down.
