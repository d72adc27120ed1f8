# A node that restarted after a full disk brought back a recorder that had closed

Status: fixed

**Found by** a model tester of the fixes to nodes and logs.

**How it showed.** A recorder closed while one node's disk was full. That node restarted eleven minutes later, and half of all queries of a healthy closed room were refused.

**Cause.** The node couldn't write [its roll](node-restarts-forget-the-cut-off-recorder.md), and by then all nodes had struck the excuse off.

**Fix.** A write that fails leaves `roll.new` behind. A node that finds that as it starts keeps only the entries that a peer has too, once it has heard them all.

**Test.** `TestANodeThatCouldNotStoreItsRollBringsBackNoRecorderThatHasLeft` in `internal/capture/node`.

**Cost.** None. A disk that can't even make the empty file leaves no such sign, and the refusal then lasts until `seal`.
