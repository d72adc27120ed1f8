package repair

import (
	"time"

	"example.com/splitpoint/internal/capture/node/diskid"
	"example.com/splitpoint/internal/cluster"
)

// Groups is how many groups the partitions catch up in, so that small rooms share round trips and fsyncs.
const Groups = 64

// GroupOf returns a partition's group.
func GroupOf(p cluster.Partition) int { return int(p) % Groups }

// Term is what a catch-up counts under: one map, and one incarnation. It begins again under another.
type Term struct {
	Version uint64 // of the map
	Reborn  bool   // the node has taken a new incarnation since it started
}

// Progress is how far the node has followed one peer since it started.
type Progress struct {
	Failed  bool           // a round has
	Failing bool           // the last one has
	Excused bool           // the last one failed for lack of space
	Claims  Term           // in which it has taken all the peer's claims
	Missing [Groups]uint64 // the records that a round has yet to copy
	Copied  [Groups]Term   // in which each was last copied whole
	Settled [Groups]uint64 // the map under which each was copied, from a peer that was ready
	Synced  time.Time      // the node holds all that the peer had then; zero before the first round
}

// Standing takes in repair's progress, and decides from it where the node may vote.
type Standing interface {
	// Update changes the progress with a peer.
	Update(peer string, change func(*Progress))
	// HeardFrom notes that a peer has witnessed the node's disk. The time is by the store's clock.
	HeardFrom(peer string, asked time.Time, word diskid.Word)
	// HasHeard reports whether it has, since the node started.
	HasHeard(peer string) bool

	// Term returns the term that progress must have to count under a map.
	Term(*cluster.Map) Term
	// IsReady reports whether the node has caught up since it started.
	IsReady() bool
	// IsDispensable reports whether the cluster saves and answers as well without it.
	IsDispensable(*cluster.Map) bool
	// IsSettled reports whether it has all the rooms that a map gives it.
	IsSettled(*cluster.Map) bool
	// Overall is protocol.Standing's Ready and Mended, for all partitions at once.
	Overall() (ready, mended bool)
}
