package protocol

import (
	"cmp"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// Begin is an admin's word that the cluster has no past, and no nodes but those of the map.
var Begin = method[None, None](246, "begin", cluster.RoleAdmin, 16)

// Confirm is an admin's word, after a restore of several nodes, that its map is the one to go by.
var Confirm = method[Confirmation, None](247, "confirm", cluster.RoleAdmin, 64)

// Confirmation is the request of Confirm.
type Confirmation struct {
	NothingLost bool // the copies had all that was ever saved
	Ever        bool `cbor:",omitempty"` // at the earlier such times too
}

// Restore is the time whose records may have been lost, since two domains were emptied or put back from copies at once.
type Restore struct {
	Lapse
	Cleared    int64 // the Through of the last one that has lost nothing, by an admin's word
	Earlier    Lapse `cbor:",omitzero"`  // covers those before it that no such word has cleared
	ClearedAll int64 `cbor:",omitempty"` // as Cleared, by a word that is of the earlier ones too
	Confirmed  int64 `cbor:",omitempty"` // the Through at any word of an admin's. That needs every node caught up, so a later note is of another loss.
}

// Standing lists the times that no admin has cleared.
func (r Restore) Standing() (lapses []Lapse) {
	if r.Earlier.Through > r.ClearedAll {
		lapses = append(lapses, r.Earlier)
	}
	if r.Through > r.Cleared {
		lapses = append(lapses, r.Lapse)
	}
	return lapses
}

// Ended returns one whose last lapse is among the earlier ones, so that the next isn't merged with it.
func (r Restore) Ended() Restore {
	if r.Through > r.Cleared {
		r.Earlier = r.Earlier.Cover(r.Lapse)
	}
	return r
}

// notedSince returns the earliest Through of another node's note of the same loss. Copies show by their age
// which earlier losses they take part in. A disk that is empty or gone doesn't, so only notes of the same moment count.
func (r Restore) notedSince() int64 {
	if r.From == 0 {
		return r.Through - MaxLag.Microseconds()
	}
	return max(r.From, r.Through-time.Hour.Microseconds())
}

// Merge returns one that covers both.
func (r Restore) Merge(other Restore) Restore {
	if other.Through > r.Through {
		r, other = other, r
	}
	r.Cleared, r.Earlier = max(r.Cleared, other.Cleared), r.Earlier.Cover(other.Earlier)
	r.ClearedAll, r.Confirmed = max(r.ClearedAll, other.ClearedAll), max(r.Confirmed, other.Confirmed)
	switch {
	case other.Through <= max(r.Cleared, r.Earlier.Through):
	case other.Through <= r.notedSince(), other.Through <= r.Confirmed && r.Confirmed < r.Through:
		r.Earlier = r.Earlier.Cover(other.Lapse)
	default:
		r.Lapse = r.Cover(other.Lapse)
	}
	return r
}

// Cover returns the least one that holds both. It takes the zero Lapse for none.
func (l Lapse) Cover(other Lapse) Lapse {
	if l.Through == 0 || other.Through == 0 {
		return cmp.Or(l, other)
	}
	return Lapse{From: min(l.From, other.From), Through: max(l.Through, other.Through)}
}
