// Package meta names what a node keeps in its store's index about itself and its peers. Each value
// is a message of package protocol. A rebuilt index has none of them, which each reader must allow for.
package meta

import (
	"example.com/splitpoint/internal/cluster/protocol"
)

// The keys, with the types of their values.
const (
	Generation = "generation" // uint64: grows each time that the node has caught up; zero while it is behind
	Outlived   = "outlived"   // a list: the peers that have fallen silent while it ran
	Settled    = "settled"    // uint64: the map under which it last had all its rooms
	Purged     = "purged"     // int64: how many tombstones the disk is known to be clear of. An old disk has an older count.
	Doubt      = "doubt"      // whether all nodes may have been put back from copies, and when
	Owner      = "owner"      // uint64: a hash of the file of that name, for when that is lost
	Birth      = "birth"      // the inodes that tell its files from copies
	Absent     = "absent"     // the absent recorders, as stored by releases that had no file for the roll
	Witness    = "witness/"   // and a peer's name; protocol.Wear: the most that the peer has shown
	Swept      = "swept"      // a list: how far sweepers have followed this node's feed
	Patrols    = "patrols"    // from level 1, a map: the room at which repair's patrol of each peer goes on
	OpenRooms  = "open rooms" // from level 3, a holdings.Bookmark: the rooms with runs that are open, or only sealed
	Surveyed   = "surveyed"   // from level 3, another: the rooms that are damaged, or belong elsewhere
	Place      = "place/"     // and a peer's name: how far repair has followed that peer

	Founded      = "founded"      // int64: when the cluster began, if it did so on a release that notes that
	Unconfirmed  = "unconfirmed"  // a map: by peer, the time of restarts that only it can confirm
	Expectations = "expectations" // from level 3, protocol.Expectations
)

// Store is the part of a store that holds the values.
type Store interface {
	Meta(key string) ([]byte, error)
	SetMeta(key string, value []byte) error
}

// Load returns the zero value for a key that isn't there.
func Load[T any](s Store, key string) (value T, err error) {
	encoded, err := s.Meta(key)
	if err == nil && encoded != nil {
		err = protocol.Decode(encoded, &value)
	}
	return value, err
}

// Save stores a value durably.
func Save(s Store, key string, value any) error { return s.SetMeta(key, protocol.Encode(value)) }
