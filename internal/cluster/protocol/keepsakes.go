package protocol

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
)

// A keepsake is what outlives a room's records: the facts of an incident, or its case. Nodes don't look inside one.
//
// They are few, so every node keeps them all, and no change of the map moves any. One is saved once
// candidates of its room in two domains have fsynced it, and each round of repair copies what a node
// lacks. Nobody sends a deletion: every node applies the same limits of age and size.

// The calls about keepsakes.
var (
	// Keep returns once a keepsake, or a newer one with its ID, is fsynced or is past the limits.
	Keep = method[Keepsake, None](70, "keep", cluster.RoleSweeper, MaxKeepsakeBytes+1<<20).About(Unlogged, Keepsake.rooms)
	// DigestKeepsakes takes the Total of the digests that the caller has.
	DigestKeepsakes = method[uint64, DigestsReply](71, "digest keepsakes", readers, 256).Roomless()
	ListKeepsakes   = method[KeepsakesRequest, KeepsakesReply](72, "list keepsakes", readers, 0).Guarded(guardKeepsakes)
	// GetKeepsake returns the zero Keepsake if the node has none with that ID.
	GetKeepsake = method[KeepsakeID, Keepsake](73, "get keepsake", readers, 0).About(trail.Read, KeepsakeID.rooms)
)

// The limits on keepsakes.
const (
	FactsLife        = 90 * 24 * time.Hour
	FactsBudget      = 64 << 20
	CasesBudget      = 256 << 20
	MaxKeepsakeBytes = 8 << 20
)

// KeepsakeID names a keepsake.
type KeepsakeID struct {
	Room     string `cbor:"1,keyasint"`
	Incident string `cbor:"2,keyasint"`
	IsCase   bool   `cbor:"3,keyasint,omitempty"` // or else it has the facts
}

// Compare gives the order in which keepsakes are listed.
func (id KeepsakeID) Compare(other KeepsakeID) int {
	order := cmp.Or(cmp.Compare(id.Room, other.Room), cmp.Compare(id.Incident, other.Incident))
	switch {
	case order != 0 || id.IsCase == other.IsCase:
		return order
	case id.IsCase:
		return 1
	}
	return -1
}

// KeepsakeLabel is all that a node knows about a keepsake.
type KeepsakeLabel struct {
	KeepsakeID
	Cause   string `cbor:"4,keyasint"` // the keepsakes of one cause can't crowd out another's
	Found   int64  `cbor:"5,keyasint"` // in Unix seconds; its age counts from then
	Version uint64 `cbor:"6,keyasint"`
	Size    int    `cbor:"7,keyasint"` // of the value
	Sum     uint64 `cbor:"8,keyasint"` // the value's XXH3
}

// Supersedes reports whether a keepsake replaces another with its ID. Two sweepers may write the same version.
func (l KeepsakeLabel) Supersedes(old KeepsakeLabel) bool {
	return cmp.Or(cmp.Compare(l.Version, old.Version), cmp.Compare(l.Sum, old.Sum)) > 0
}

// Lapsed reports whether a map has no place for a keepsake at some time.
func (l KeepsakeLabel) Lapsed(m *cluster.Map, now time.Time) bool {
	life := FactsLife
	if l.IsCase {
		life = m.KeepCases
	}
	return life == 0 || now.After(time.Unix(l.Found, 0).Add(life))
}

// Keepsake is a label and its value.
type Keepsake struct {
	KeepsakeLabel
	Value []byte `cbor:"9,keyasint,omitempty"`
}

// With returns the keepsake that has a value, with its Size and Sum.
func (l KeepsakeLabel) With(value []byte) Keepsake {
	l.Size, l.Sum = len(value), xxh3.Hash(value)
	return Keepsake{l, value}
}

// IsWhole reports whether a keepsake has the value that its label describes.
func (k Keepsake) IsWhole() bool { return k.With(k.Value).KeepsakeLabel == k.KeepsakeLabel }

// KeepsakeBuckets is the number of parts in which keepsakes are compared.
const KeepsakeBuckets = 256

// BucketOf returns the bucket of a room's keepsakes.
func BucketOf(room string) uint8 { return uint8(xxh3.HashString(room)) }

// KeepsakeDigests has one for each bucket, which is zero if that is empty.
type KeepsakeDigests []uint64

// Total is a digest of all buckets.
func (d KeepsakeDigests) Total() (total uint64) {
	for _, digest := range d {
		total ^= digest
	}
	return total
}

// DigestsReply answers DigestKeepsakes.
type DigestsReply struct {
	Digests KeepsakeDigests // none if the caller has the same
	Ready   bool            // the node has caught up with the keepsakes that were saved on it
	Now     int64           // by its wall clock, in Unix seconds
}

// KeepsakesRequest asks for a page of one bucket.
type KeepsakesRequest struct {
	Bucket uint8
	Room   string // if set, only this room's
	After  KeepsakeID
}

// KeepsakesReply answers ListKeepsakes.
type KeepsakesReply struct {
	Keepsakes []Keepsake // in order; a case comes without its value
	More      bool
	Ready     bool // as in DigestsReply
}
