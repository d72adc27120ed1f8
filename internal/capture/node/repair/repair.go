// Package repair keeps a node's store in step with its peers'.
//
// Repair only pulls. The node follows each peer in rounds: it has the peer witness its disk, lists the
// rooms that have changed there, compares them with its own, and copies the claims, records and floors
// that it lacks. That one loop fills the third copy, a hole, a rotten block and an empty disk.
// Beside it a survey of the node's own store finds damage, and hands off rooms that belong elsewhere.
//
// These hold:
//
//   - A round takes a peer's claims before its records, since the node takes no packs without them.
//   - Progress counts under one [Term], and is reported only once what it stands for is stored.
//   - A place in a peer's feed is stored only after that peer has witnessed the writes up to it.
//   - A hand-off drops records only once every home has shown them twice, and has read them from its disk.
//   - Work that nobody waits for gives way to capture, but not for ever.
//
// Where the node may vote is not decided here, but by the [Standing] that repair reports to.
//
// A refill takes the last 128th of the retention first, then the last 16th, the last quarter and the rest.
package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/diskid"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Wear is the part of diskid.Wear that repair needs.
type Wear interface {
	Behind() bool
	Exchange(context.Context, *wire.Peer) (diskid.Word, error)
}

// Options are all required, but for Dial.
type Options struct {
	Store *store.Store
	Rooms *holdings.Rooms
	// SaveClaims merges a peer's claims into the store.
	SaveClaims func([]protocol.LogClaim) error
	Memory     int64 // the store's, of which listings take a small share

	Nodes *client.Client // with the node's own credential
	Dial  wire.Dialer    // for the connections of a refill
	// CopyRoll takes a peer's roll of recorders. A peer isn't heard until that has succeeded.
	CopyRoll func(context.Context, *wire.Peer) error
	// CopyKeepsakes takes the incidents that a peer keeps. No group counts as copied until that has succeeded.
	CopyKeepsakes func(context.Context, *wire.Peer) error

	Standing Standing
	Started  time.Time // when the node did
	Wear     Wear
	Unproven func() bool // whether the data may be another cluster's, which stops repair both ways

	Schedule *schedule.Scheduler
	Logger   *slog.Logger
}

// local is the node's own store and its way to the peers.
type local struct {
	name     string
	store    *store.Store
	rooms    *holdings.Rooms
	schedule *schedule.Scheduler
	view     *cluster.View
	cluster  *client.Client
	log      *slog.Logger
}

// Repairer repairs one node, and answers the peers that repair from it.
type Repairer struct {
	local
	standing   Standing
	wear       Wear
	unproven   func() bool
	copyRoll   func(context.Context, *wire.Peer) error
	saveClaims func([]protocol.LogClaim) error
	memory     int64

	copyKeepsakes func(context.Context, *wire.Peer) error

	started       time.Time
	followers     sync.Map // by peer, of *follower
	notingPatrols wait.Turn

	copier *copier
	damage *damage
	survey *survey
	server *server
}

// New starts nothing. The caller runs Follow, Scrub and Survey.
func New(o Options) *Repairer {
	view := o.Nodes.Wire().View()
	l := local{name: view.Config().Name, store: o.Store, rooms: o.Rooms, schedule: o.Schedule, view: view, cluster: o.Nodes, log: o.Logger}
	r := &Repairer{
		local: l, standing: o.Standing, wear: o.Wear, unproven: o.Unproven, copyRoll: o.CopyRoll, saveClaims: o.SaveClaims,
		memory: o.Memory, started: o.Started, copyKeepsakes: o.CopyKeepsakes, notingPatrols: wait.NewTurn(),
	}
	r.copier = newCopier(o.Store, o.Schedule, view, o.Dial)
	r.server = &server{
		store: o.Store, rooms: o.Rooms, view: view, standing: o.Standing, unproven: o.Unproven, memory: o.Memory,
		schedule: o.Schedule,
	}
	r.damage = &damage{store: o.Store, rooms: o.Rooms}
	r.survey = &survey{local: l, damage: r.damage, onDamage: func() { r.WantRounds(0, "") }, strays: strays{}, bookmark: o.Rooms.NewBookmark(meta.Surveyed, view)}
	r.survey.strayCount.Store(-1)
	return r
}

// Register has a server answer the calls of the peers' repair, and protocol.Verify.
func (r *Repairer) Register(server *wire.Server) {
	protocol.Inventory.Handle(server, r.server.inventory)
	protocol.HandleCopy(server, r.server.serveCopy)
	protocol.Check.Handle(server, r.server.check)
	protocol.Floors.Handle(server, r.server.floors)
	protocol.ListMarks.Handle(server, r.server.listMarks)
	protocol.Verify.Handle(server, r.damage.verify)
}

// Fetch copies what the node lacks of some parts. It is for a log that is being opened or a pack that is being saved, so it waits for no turn.
func (r *Repairer) Fetch(ctx context.Context, peer string, parts []protocol.Part) error {
	parts, err := r.copier.stillLacking(parts)
	if err != nil {
		return err
	}
	gone, err := r.copier.copy(ctx, r.cluster.Wire().Peer(peer), protocol.CopyRequest{Parts: parts, Urgent: true})
	if err == nil && len(gone) > 0 {
		err = errGone(peer, gone)
	}
	return err
}

// Report fills in repair's part of a status, which must have its Map.
func (r *Repairer) Report(status *protocol.NodeStatus) {
	status.Damage, status.RepairedBytes = r.damage.list(false, shownDamage), r.copier.bytes.Load()
	status.Strays, status.HandedOff = -1, r.survey.handedOff.Load()
	if r.survey.surveyedMap.Load() == status.Map {
		status.Strays = int(r.survey.strayCount.Load())
	}
}

// Close closes the connections of refills. All else must have returned.
func (r *Repairer) Close() error { return r.copier.close() }

func isCandidate(m *cluster.Map, room, name string) bool {
	return slices.ContainsFunc(protocol.Candidates(m, cluster.PartitionOf(room)), func(n cluster.Node) bool { return n.Name == name })
}
