package protocol

import (
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/source"
)

const coordinators = cluster.RoleNode | cluster.RoleAdmin

// The methods for nodes and operators.
var (
	// PutClaims saves claims, and then says what the node holds of each one's log.
	PutClaims = method[[]LogClaim, []Holding](40, "put claims", coordinators, maxBatchBytes)
	Fetch     = method[FetchRequest, None](41, "fetch", coordinators, maxBatchBytes)
	Inventory = method[Cursor, InventoryReply](42, "inventory", cluster.RoleNode, 0)
	ListMarks = method[[]string, []RoomMarks](43, "list marks", cluster.RoleNode, maxBatchBytes)
	Greet     = method[uint64, Greeting](44, "greet", cluster.RoleNode, 256)
	Status    = method[None, NodeStatus](45, "status", readers, 256)
	Verify    = method[None, Verified](46, "verify", readers, 256)
)

// LogClaim is a claim with its log.
type LogClaim struct {
	_     struct{} `cbor:",toarray"`
	Log   LogID
	Claim Claim
}

// FetchRequest has a node copy parts from another, all of them, before it answers.
type FetchRequest struct {
	From  string
	Parts []Part
}

// InventoryReply is a ChangesReply with digests, of the rooms for which the
// asking node is a candidate.
type InventoryReply struct {
	Map   uint64 // the version of the node's map, before it looked
	Rooms []Summary
	Next  Cursor
	More  bool
}

// Summary digests what a node holds of a room. A digest of nothing is zero.
type Summary struct {
	_               struct{} `cbor:",toarray"`
	Room            string
	Claims, Records uint64
}

// Greeting answers a node that says how many commits its disk has seen.
type Greeting struct {
	// Behind says that the node has once named a higher count, so that its disk
	// must be an old or an empty one.
	Behind bool
}

// NodeStatus is a node's account of itself.
type NodeStatus struct {
	Map uint64 `json:"map"`
	// Ready and Settled hold in all the node's partitions; see Standing.
	Ready   bool   `json:"ready"`
	Settled bool   `json:"settled"`
	Behind  bool   `json:"behind"`            // it came back with an old or empty disk, and has yet to catch up
	Failure string `json:"failure,omitempty"` // why its disk takes no writes

	// Lag is the age of the oldest moment up to which it is known to hold all that
	// one of its peers had for it, and Lags is that age for each peer.
	Lag  time.Duration            `json:"lag_ns"`
	Lags map[string]time.Duration `json:"lags_ns"`
	// Missing counts the records that it is about to copy from its peers.
	Missing uint64 `json:"missing"`
	Strays  int    `json:"strays"` // rooms whose records it holds, but is no home to; -1 until counted
	// Damage is what it holds but can't read, and has not yet mended.
	Damage []Damage `json:"damage,omitempty"`

	Recorders int `json:"recorders"` // those that have vouched within MaxLag
	// Stalled counts recorders that are connected, but can't vouch.
	Stalled     int           `json:"stalled"`
	RecorderLag time.Duration `json:"recorder_lag_ns"` // the oldest vouch of a connected recorder

	RepairedBytes uint64 `json:"repaired_bytes"`
	HandedOff     uint64 `json:"handed_off"` // rooms
}

// Damage is a range of a room that a node can't read.
type Damage struct {
	Room string `json:"room"`
	source.Range
}

// Verified is the outcome of reading every byte that a node holds.
type Verified struct {
	Bytes  int64    `json:"bytes"`
	Damage []Damage `json:"damage,omitempty"`
}
