# After an upgrade, a recorder that was killed before it got every closed room refused

Status: fixed

**Found by** a model tester of the fixes to nodes and logs.

**How it showed.** A `record` was killed under 9d1693f, and the nodes were upgraded in turn. A room that it never had was then `unflushed`.

**Cause.** The older roll doesn't say who has [hung up](agree-when-no-replica-is-behind-after-a-move-to-a-cut-off-server.md), so all its entries counted as cut off.

**Fix.** They count as hung up until they call, which is how the older nodes treated them.

**Test.** `TestARollThatKnowsNoHangingUpTakesNobodyForCutOff` in `internal/capture/node/liveness`.

**Cost.** A recorder that is cut off throughout that upgrade refuses only what it did before.
