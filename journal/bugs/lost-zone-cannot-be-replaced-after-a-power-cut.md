# A lost zone can't be replaced after a power cut

**Open.** Found by a model tester of the nodes, on real processes. eaa506e6 doesn't have it.

**How it shows.** Six nodes in three zones lose power, and one zone doesn't return. `admin replace` of either of its nodes exits 2, and all rooms are `unavailable`. Removing both with `--lost --give-up-zones` works, and the error advises that removal.

**Cause.** A node that isn't ready counts only for a change that drops all the unheard ones, and `replace` takes one node.

**Not built.** `replace` would have to take several. The rule stays, since [the bug that it fixed](emptied-node-votes-a-staying-peers-map-away.md) was worse.

**To see it,** on five stand-ins with two down: `SPLITPOINT_OPEN_BUGS=1 go test ./internal/cluster/membership -run TestTwoLostNodesAreReplacedInTurnAfterAPowerCut`
