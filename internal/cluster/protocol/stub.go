package protocol

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// StubLevel is the level from which nodes shrink expired rooms to stubs.
const StubLevel cluster.Level = 4

// StubListing is how an InventoryRequest wants stubs.
type StubListing uint8

// The ways to list stubs.
const (
	SummarizeStubs StubListing = iota // like any room
	SkipStubs
	SendStubs // whole, where the node has their floors. Otherwise they are left to the rooms' homes.
)

// Stub is all that is left of a room whose records have expired on all its nodes.
type Stub struct {
	_    struct{} `cbor:",toarray"`
	Room string
	Runs []StubRun
}

// StubRun is one of its runs.
type StubRun struct {
	_       struct{} `cbor:",toarray"`
	Replica string
	Epoch   uint64
	Claim   []byte // as EncodeClaim gives it
	Floors  []history.Checkpoint
}
