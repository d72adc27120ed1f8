# A lost zone couldn't be replaced after a power cut

**Found by** a model tester of the nodes, on real processes. eaa506e6 doesn't have it.

**How it showed.** Six nodes in three zones lost power, and one zone didn't return. `admin replace` of either of its nodes exited 2, and all rooms were `unavailable`.

**Cause.** A node that isn't ready counts only for a change that drops all the unheard ones, and `replace` took one node.

**Fix.** `replace` takes several, and makes one change of them. The error for one alone says so. The rule stays, since [the bug that it fixed](emptied-node-votes-a-staying-peers-map-away.md) was worse.

**Test.** `TestALostZoneIsReplacedAfterAPowerCut` in `internal/cluster/launch`, on real processes, and `TestTwoLostNodesAreReplacedTogetherAfterAPowerCut` in `internal/cluster/membership`. The second took the place of a test that asked for one replacement alone, which the rule forbids.

**Cost.** `--out` takes only one node.
