package protocol

import "example.com/splitpoint/internal/cluster"

// Begin is an admin's word that the cluster has no past, and no nodes but those of the map.
var Begin = method[None, None](246, "begin", cluster.RoleAdmin, 16)

// Confirm is an admin's word, after a restore of several nodes, that its map is the one to go by.
var Confirm = method[Confirmation, None](247, "confirm", cluster.RoleAdmin, 64)

// Confirmation is the request of Confirm.
type Confirmation struct {
	NothingLost bool // the copies had all that was ever saved
}

// Restore is the time whose records may have been lost, since two domains were emptied or put back from copies at once.
type Restore struct {
	Lapse
	Cleared int64 // the Through of the last one that has lost nothing, by an admin's word
}

// Stands reports whether there is such a time.
func (r Restore) Stands() bool { return r.Through > r.Cleared }

// Merge returns one that covers both.
func (r Restore) Merge(other Restore) Restore {
	if other.Through > r.Through {
		r, other = other, r
	}
	if r.Cleared = max(r.Cleared, other.Cleared); other.Through > r.Cleared {
		r.From = min(r.From, other.From)
	}
	return r
}
