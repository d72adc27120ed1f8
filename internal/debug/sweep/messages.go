// Package sweep keeps every room examined, so that a verdict has little left to
// do and a split is known before anyone is paged.
//
// A [Sweeper] follows each node's feed of changed rooms, and visits those in its
// share. Sweepers don't talk to each other. Each checks in with every node twice
// a second, and the node's [Board] answers with those that have done so lately.
// Rendezvous hashing gives each partition to one of those that reach its homes. Two
// sweepers that disagree on it for a moment do some work twice, which is harmless.
// Sweepers share rooms only with those whose credentials have the same prefix.
//
// With many rooms it compares their new blocks, and visits only those that package calm
// can't vouch for (stream.go, watch.go).
//
// Check-ins also carry a report on each room in which something is amiss, for
// [Survey] to list. A Board keeps them only in memory: sweepers send them again,
// and find them again in the marks.
package sweep

import (
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

var (
	changesMethod = protocol.Method[changesRequest, changes]{Method: wire.Method{ID: 202, Name: "changes", Roles: cluster.RoleSweeper}}.Guarded(guardChanges)
	checkInMethod = protocol.Method[checkIn, roster]{Method: wire.Method{ID: 204, Name: "check in", Roles: cluster.RoleSweeper, MaxRequest: wire.MaxMessage}}.About(protocol.Unlogged, checkIn.rooms)
	surveyMethod  = protocol.Method[surveyRequest, page]{Method: wire.Method{ID: 205, Name: "splits", Roles: cluster.RoleReader | cluster.RoleSweeper}}.Guarded(guardSurvey)
)

const (
	checkInEvery = 500 * time.Millisecond
	// A sweeper that is silent for rosterTTL loses its rooms.
	rosterTTL = 3 * time.Second
	// Once a sweeper has died younger than trialFor, others that young get no rooms which an older one can sweep.
	trialFor = 30 * time.Second
	// Rooms with a report are visited, and it is sent, this often even if
	// nothing changes, so that a finding can expire with its events.
	refreshEvery = 5 * time.Minute
	reportTTL    = 3 * refreshEvery

	// A message takes no more notices once it has pageBytes, which also keeps it within the protocol's limit on items.
	pageBytes = 1 << 20
)

// notice is a room's Report as it travels, and as it lies on a Board.
type notice struct {
	_      struct{} `cbor:",toarray"`
	Room   string
	Issued int64  // Unix nanoseconds; the newest counts
	Report []byte // empty withdraws the last

	by   cluster.Prefix // of the sweeper that sent it
	bare bool           // its content has been taken out
}

func (n notice) withoutContent() notice {
	var report Report
	if n.bare = true; protocol.Decode(n.Report, &report) == nil {
		for _, findings := range [][]Finding{report.Splits, report.Suspects} {
			for i := range findings {
				findings[i] = *findings[i].withoutContent()
			}
		}
		n.Report = protocol.Encode(report)
	}
	return n
}

// subject is what a notice replaces the last one of. The sweepers of each prefix have their own word on a room.
type subject struct {
	room string
	by   cluster.Prefix
}

func (n notice) subject() subject { return subject{n.Room, n.by} }

func (n notice) size() int { return 16 + len(n.Room) + len(n.by) + len(n.Report) }

type checkIn struct {
	Status  Status
	Notices []notice // news, of rooms that the node is home to
	Leaving bool
}

type roster struct {
	Life     uint64 // changes when the Board has lost its memory
	Sweepers reaches
	OnTrial  []string `cbor:",omitempty"` // those that may be in a loop of crashes
}

// reaches lists sweepers, each with the nodes that don't answer it.
type reaches map[string][]string

type surveyRequest struct {
	Room string // empty for all
	From cluster.Partition
}

type page struct {
	Notices  []notice
	By       []cluster.Prefix  `cbor:",omitempty"` // for each notice
	Sweepers []Status          // those that cover all the rooms asked about
	Narrower []narrowSweeper   `cbor:",omitempty"` // and those that cover some
	Next     cluster.Partition // zero at the end
}

type narrowSweeper struct {
	Prefix cluster.Prefix
	Status Status
}

// share is a set of partitions.
type share [cluster.Partitions]bool

// packed returns it as it travels, and the number of its partitions.
func (s *share) packed() (packed protocol.Share, count int) {
	for p, has := range s {
		if has {
			packed.Add(cluster.Partition(p))
			count++
		}
	}
	return packed, count
}

type changesRequest struct {
	protocol.Cursor
	Only *protocol.Share `cbor:",omitempty"` // if set, the node may leave out the rooms of other partitions
}

type changes struct {
	Rooms []string
	Busy  []string
	Asked []string `cbor:",omitempty"`
	Next  protocol.Cursor
}

// Status is a sweeper's account of itself.
type Status struct {
	Name    string `json:"name"` // new in each life
	Reducer string `json:"reducer"`
	// Unreached lists the nodes that don't answer it.
	Unreached []string `json:"unreached,omitempty"`

	// Starting says that its list of splits may be incomplete: it has taken rooms over, and not yet looked at each.
	Starting bool `json:"starting"`
	// Lag is the age of the oldest change that it knows of and has not swept, failing rooms aside.
	Lag time.Duration `json:"lag_ns"`
	// Stalled says that a room whose turn has come has long had no worker.
	Stalled bool `json:"stalled"`

	// These count rooms.
	Waiting      int `json:"waiting"`       // with a change that it has not swept
	Failing      int `json:"failing"`       // whose last visit failed or hangs
	Broken       int `json:"broken"`        // of those, the ones that no outage of nodes explains
	WrongReducer int `json:"wrong_reducer"` // as in visit.Swept
	Unexplained  int `json:"unexplained"`   // likewise
	Unwatched    int `json:"unwatched"`     // likewise
	Splits       int `json:"splits"`
	Behind       int `json:"behind"` // with a Laggard

	NewestSplit time.Time `json:"newest_split,omitzero"` // when it was found, by any sweeper
	// Unposted counts the splits that await the webhook, and UnpostedFor is the age of the oldest.
	Unposted    int           `json:"unposted"`
	UnpostedFor time.Duration `json:"unposted_ns"`

	// OutOfReach names some of its failing rooms, while it lacks most nodes. A notice could then hide the true owner's.
	OutOfReach []string `json:"-" cbor:"out_of_reach,omitempty"`

	// These count from its start.
	Visits          uint64        `json:"visits"`
	Failures        uint64        `json:"failures"`
	Events          uint64        `json:"events"`
	Replayed        uint64        `json:"replayed"`
	NewSplits       uint64        `json:"new_splits"`
	WebhookFailures uint64        `json:"webhook_failures"`
	CPU             time.Duration `json:"cpu_ns"` // of its process
}
