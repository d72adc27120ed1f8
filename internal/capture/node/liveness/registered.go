package liveness

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A row of a recorder that isn't heard is a missing history, also where no reader would suspect one. So the nodes open
// its run in the recorder's stead. From then on it is a silent log like any other: it refuses answers, status lists
// it, and a seal makes it a gap.

// rowsInterval leaves most of the time by which capture may lag for reading the rows.
const rowsInterval = 2 * time.Second

// noteRegistry takes in a session's promise, which it never takes back. It needs r.mu.
func (r *Roll) noteRegistry(s *session, registry protocol.RegistryID) {
	if s.seat.Registry == 0 && registry != 0 {
		s.seat.Registry = registry
		r.noteChange()
	}
}

// fleetsRegistries is protocol.MusterReply.Registries. It needs r.mu.
func (r *Roll) fleetsRegistries(now moment) (registries []protocol.RegistryID) {
	const toNameOne = 5 * time.Second // which a recorder does once it has reached it, and has sent the spools that it found
	for _, s := range r.sessions {
		hasJustStarted := s.first > toNameOne && now-s.first < toNameOne // to a node that has too, all seem so
		switch {
		case !s.awaited() || slices.Contains(registries, s.seat.Registry):
		case s.seat.Registry != 0:
			registries = append(registries, s.seat.Registry)
		case !hasJustStarted:
			return nil
		}
	}
	return registries
}

// ReadRegistry answers protocol.ReadRegistry. It first stands in for the rows' runs, so that the reader's next head has them.
func (r *Roll) ReadRegistry(ctx context.Context, nodes *client.Client, query protocol.RegistryQuery) ([]protocol.Row, error) {
	if query.Room == "" {
		return nil, protocol.ErrMalformed
	}
	found, err := r.relay.read(ctx, query)
	for i, owner := range r.ownersOf(ctx, found.Rows) {
		if owner != hasSavedAll {
			_ = r.standIn(ctx, nodes, query.Registry, found.Rows[i]) // or else the reader finds the row without its run
		}
	}
	return found.Rows, err
}

// WatchRows stands in for the runs of recorders that aren't heard, until ctx ends. MissesRun says whether this node should have a run, and hasn't.
func (r *Roll) WatchRows(ctx context.Context, nodes *client.Client, missesRun func(protocol.Row) bool) {
	for w := (rowWatch{Roll: r, nodes: nodes, missesRun: missesRun}); wait.For(ctx, rowsInterval) == nil; {
		w.settled, w.wasSettled = map[protocol.Row]bool{}, w.settled
		for _, registry := range r.relay.offered() {
			w.look(ctx, registry)
		}
	}
}

type rowWatch struct {
	*Roll
	nodes     *client.Client
	missesRun func(protocol.Row) bool
	// The rows that need nothing more, as of this look and the last.
	settled, wasSettled map[protocol.Row]bool
}

// look leaves what fails to the next one. It is the readers who tell of a registry that can't be read.
func (w *rowWatch) look(ctx context.Context, registry protocol.RegistryID) {
	writtenOff := w.unaccounted(registry) // first, so that the rows are from after that
	found, err := w.relay.read(ctx, protocol.RegistryQuery{Registry: registry})
	isWhole := err == nil
	for i, owner := range w.ownersOf(ctx, found.Rows) {
		if row := found.Rows[i]; w.wasSettled[row] {
			w.settled[row] = true
		} else if w.mayLackItsRun(row, owner) {
			w.settled[row] = w.standIn(ctx, w.nodes, registry, row) == nil
			isWhole = isWhole && w.settled[row]
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for s, turn := range writtenOff {
		sawAllItsRooms := found.prefix == "" || s.prefix != nil && strings.HasPrefix(string(*s.prefix), string(found.prefix))
		if isWhole && sawAllItsRooms && s.turn == turn {
			s.accounted = true
			w.noteChange()
		}
	}
}

// mayLackItsRun passes over most rows that are only late, since they wait to be removed and their runs are here, or belong elsewhere.
func (w *rowWatch) mayLackItsRun(row protocol.Row, owner ownerState) bool {
	return owner == isUnheard || owner == isLate && w.missesRun(row)
}

// unaccounted returns those of a registry's sessions that are written off, and may have rows that no node knows, with their turns.
func (r *Roll) unaccounted(registry protocol.RegistryID) map[*session]protocol.Turn {
	r.mu.Lock()
	defer r.mu.Unlock()
	turns := map[*session]protocol.Turn{}
	for _, s := range r.sessions {
		if s.writtenOff() && !s.accounted && s.seat.Registry == registry {
			turns[s] = s.turn
		}
	}
	return turns
}

// ownerState is what the roll says of a row's recorder. Of its sessions' states the highest stands.
type ownerState uint8

const (
	hasSavedAll ownerState = iota // so the row was only left behind
	isHeard                       // so it will open the run itself
	isLate                        // heard, but the row has stood for long, which shows a cut sooner than the vouches do
	isUnheard
)

// ownersOf goes over the roll once for all rows, since both grow with the fleet.
func (r *Roll) ownersOf(ctx context.Context, rows []protocol.Row) []ownerState {
	if len(rows) == 0 {
		return nil
	}
	bySpool, owners := make(map[uint64][]*session, len(rows)), make([]ownerState, len(rows))
	for _, row := range rows {
		bySpool[row.Spool] = nil
	}
	r.lockForReader(ctx)
	defer r.mu.Unlock()
	for _, s := range r.sessions {
		if others, hasRows := bySpool[s.seat.File]; hasRows && s.enrolled {
			bySpool[s.seat.File] = append(others, s)
		}
	}
	now := r.now()
	for i, row := range rows {
		owners[i] = r.ownerOf(row, bySpool[row.Spool], now)
	}
	return owners
}

// ownerOf takes the enrolled sessions of a row's spool. It needs r.mu.
func (r *Roll) ownerOf(row protocol.Row, sessions []*session, now moment) ownerState {
	state := hasSavedAll
	for _, s := range sessions {
		if s.writtenOff() || s.awaited() && r.overdue(s, cluster.PartitionOf(row.Log.Room), now) {
			return isUnheard
		} else if s.awaited() {
			state = isHeard
		}
	}
	if len(sessions) == 0 {
		return isUnheard
	} else if state == isHeard && r.lastWall.Sub(protocol.TimeOf(row.Epoch)) > echoWithin {
		return isLate
	}
	return state
}

// standIn also enrols a recorder that no node has heard, so that roll calls miss it from then on.
func (r *Roll) standIn(ctx context.Context, nodes *client.Client, registry protocol.RegistryID, row protocol.Row) error {
	opened, err := nodes.StandIn(ctx, row)
	if opened && len(r.list([]protocol.Session{row.Recorder.Session})) == 0 {
		seat := protocol.Seat{File: row.Spool, Name: row.Recorder.Name, Registry: registry}
		r.enrol([]protocol.Enrolled{{Session: row.Recorder.Session, About: protocol.About{Seat: seat}}}, false)
	}
	return err
}
