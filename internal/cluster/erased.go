package cluster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
)

const (
	// MaxErased keeps a map within what a connection takes.
	MaxErased      = 20_000
	tombstoneBytes = 12
)

// Tombstones are the erased rooms, as the first bytes of each name's SHA-256, in order. They
// only ever grow, since an old disk or a late spool may bring a room at any time.
type Tombstones []byte

// Len counts the rooms.
func (t Tombstones) Len() int { return len(t) / tombstoneBytes }

// Has reports whether a room is erased.
func (t Tombstones) Has(room string) bool {
	if len(t) == 0 {
		return false
	}
	digest := sha256.Sum256([]byte(room))
	_, found := t.find(digest[:tombstoneBytes])
	return found
}

// With returns the tombstones and a room's, and leaves t as it is.
func (t Tombstones) With(room string) (Tombstones, error) {
	digest := sha256.Sum256([]byte(room))
	at, found := t.find(digest[:tombstoneBytes])
	if found {
		return t, nil
	} else if t.Len() >= MaxErased {
		return t, fmt.Errorf("a cluster can erase at most %d rooms", MaxErased)
	}
	return slices.Concat(t[:at], digest[:tombstoneBytes], t[at:]), nil
}

func (t Tombstones) find(tombstone []byte) (offset int, found bool) {
	i, found := sort.Find(t.Len(), func(i int) int { return bytes.Compare(tombstone, t[i*tombstoneBytes:][:tombstoneBytes]) })
	return i * tombstoneBytes, found
}
