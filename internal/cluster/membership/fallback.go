package membership

import (
	"encoding/json"
	"errors"

	"example.com/splitpoint/internal/cluster"
)

// An admin may die while its proposal is undecided, and a healer must decide that before its own. So a proposal
// comes with a fallback: a permit that begins with one map which the nodes may put in force in the admin's stead.

var errNeedsAdmin = errors.New("an admin's change is undecided: run that command again, or `admin set`")

// fallbackMap is the proposal itself, unless that deletes or moves rooms, which nobody would watch. It is then one that
// outranks it and changes nothing.
func fallbackMap(base, proposed *cluster.Map) *cluster.Map {
	if proposed.PlacesAs(base.Version) && !proposed.Deletes(base) {
		return proposed
	}
	unchanged := base.Next()
	unchanged.Follow(base)
	unchanged.Version = proposed.Version + 1 + proposed.Reserved()
	return unchanged
}

// fallBack is what a healer proposes where the nodes have accepted an earlier proposal.
func fallBack(base, earlier *cluster.Map, promised tally) *cluster.Map {
	if promised.latest.Fallback == nil { // another healer's, or an older program's
		return earlier
	}
	return fallbackMap(base, earlier)
}

// entrusted returns those of some nodes that may have a proposal's fallback. None gets a map by which it could undo its own removal.
func entrusted(nodes []cluster.Node, proposal json.RawMessage) []cluster.Node {
	proposed := new(cluster.Map)
	if json.Unmarshal(proposal, proposed) != nil {
		return nil
	}
	return staying(nodes, proposed)
}
