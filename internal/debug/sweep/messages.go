// Package sweep keeps every room examined, so that a verdict has little left to
// do and a split is known before anyone is paged.
//
// A [Sweeper] follows each node's feed of changed rooms, and visits those in its
// share. Sweepers don't talk to each other. Each checks in with every node twice
// a second, and the node's [Board] answers with those that have done so lately.
// Rendezvous hashing over that roster shares the partitions out. Two sweepers
// that disagree on it for a moment do some work twice, which is harmless.
//
// Check-ins also carry the splits found, for [Survey] to list. A Board keeps them
// only in memory: sweepers send them again, and find them again in the marks.
// The same goes for handovers, which spare a sweeper that takes rooms over from
// repeating what the last one had yet to save.
package sweep

import (
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/verdict"
)

var (
	checkInMethod  = protocol.Method[checkIn, roster]{Method: wire.Method{ID: 200, Name: "check in", Roles: cluster.RoleSweeper, MaxRequest: wire.MaxMessage}}
	surveyMethod   = protocol.Method[protocol.None, Summary]{Method: wire.Method{ID: 201, Name: "splits", Roles: cluster.RoleReader, MaxRequest: 256}}
	changesMethod  = protocol.Method[protocol.Cursor, changes]{Method: wire.Method{ID: 202, Name: "changes", Roles: cluster.RoleSweeper}}
	handoverMethod = protocol.Method[share, []handover]{Method: wire.Method{ID: 203, Name: "take over", Roles: cluster.RoleSweeper}}
)

const (
	checkInEvery = 500 * time.Millisecond
	// A sweeper that is silent for rosterTTL loses its rooms.
	rosterTTL = 3 * time.Second
	// Split rooms are visited, and their findings sent, this often even if
	// nothing changes, so that a finding can expire with its events.
	refreshEvery = 5 * time.Minute
	findingTTL   = 3 * refreshEvery
)

type checkIn struct {
	Status    Status
	Findings  []Finding // news, of rooms that the node is home to
	Handovers []handover
	Leaving   bool
}

// handover is a room's verdict.Swept.Handover.
type handover struct {
	_     struct{} `cbor:",toarray"`
	Room  string
	Value []byte
}

// share is a set of partitions.
type share [cluster.Partitions]bool

type changes struct {
	Rooms []string
	Busy  []string
	Next  protocol.Cursor
}

type roster struct {
	Life     uint64 // changes when the Board has lost its memory
	Sweepers []string
}

// Status is a sweeper's account of itself.
type Status struct {
	Name    string `json:"name"` // new in each life
	Reducer string `json:"reducer"`

	// Starting says that its list of splits may be incomplete: it has taken rooms over, and not yet looked at each.
	Starting bool `json:"starting"`
	// Lag is the age of the oldest change that it knows of and has not swept, failing rooms aside.
	Lag     time.Duration `json:"lag_ns"`
	Waiting int           `json:"waiting"` // rooms with such a change
	Failing int           `json:"failing"` // rooms whose last visit failed
	Splits  int           `json:"splits"`  // rooms

	// These count from its start.
	Visits          uint64        `json:"visits"`
	Failures        uint64        `json:"failures"`
	Events          uint64        `json:"events"`
	Skims           uint64        `json:"skims"` // visits that took the short way
	SkimmedEvents   uint64        `json:"skimmed_events"`
	Replayed        uint64        `json:"replayed"`
	NewSplits       uint64        `json:"new_splits"`
	WebhookFailures uint64        `json:"webhook_failures"`
	CPU             time.Duration `json:"cpu_ns"` // of its process
}

// Finding is a room's earliest known split. It is a lead: only bisect gives a verdict.
type Finding struct {
	Room    string       `json:"room"`
	Kind    verdict.Kind `json:"kind"`         // empty withdraws an earlier finding
	ID      string       `json:"id,omitempty"` // empty for drift
	Replica string       `json:"replica,omitempty"`
	Keys    []string     `json:"keys"` // the first few
	Found   time.Time    `json:"found"`
}

const maxFindingKeys = 4

func findingOf(room string, c *verdict.Culprit) Finding {
	if c == nil {
		return Finding{Room: room}
	}
	f := Finding{Room: room, Kind: c.Kind, Replica: c.Replica, Keys: append([]string{}, c.Keys[:min(len(c.Keys), maxFindingKeys)]...)}
	if c.ID != nil {
		f.ID = c.ID.String()
	}
	return f
}

func (f Finding) sameSplit(other Finding) bool {
	return f.Kind == other.Kind && f.ID == other.ID && f.Replica == other.Replica
}

// Summary is what the sweepers have found, and how far they have got.
type Summary struct {
	Splits   []Finding `json:"splits"`   // newest first
	Sweepers []Status  `json:"sweepers"` // those at work, by name
}
