package liveness

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// silentPerPage keeps a page of the longest names within a reply.
const silentPerPage = 4096

// Silence finds the open logs, of the rooms that the node is a home to, whose recorders
// no node hears. It goes by the stored claims, so neither time nor a restart hides one.
type Silence struct {
	SilenceOptions

	mu      sync.Mutex
	claimed map[string]bool // rooms whose claims have changed since they were reviewed

	// Only Watch uses the rest, apart from found.
	holders map[protocol.Session]*holder
	open    map[string][]protocol.SilentLog // by room, as of its last review
	sealed  map[string][]standingSeal       // likewise
	changes protocol.Cursor                 // as of the last look
	// unowned has when each log was noticed that came open from a dead recorder's spool. Those share the zero session.
	unowned map[protocol.LogID]time.Time
	found   atomic.Pointer[silent]
}

// Rooms is the rooms that a node holds.
type Rooms interface {
	Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error)
	Holding(room string, only *string) (protocol.Holding, error)
}

// SilenceOptions are all required.
type SilenceOptions struct {
	Name          string // the node's
	Roll          *Roll
	Rooms         Rooms
	RefusesWrites func() bool // whether the store does
	Nodes         *client.Client
	Gate          schedule.Gate
	Logger        *slog.Logger
}

// NewSilence returns one that lists no logs until it watches.
func NewSilence(options SilenceOptions) *Silence {
	s := &Silence{
		SilenceOptions: options, claimed: map[string]bool{}, holders: map[protocol.Session]*holder{},
		open: map[string][]protocol.SilentLog{}, sealed: map[string][]standingSeal{}, unowned: map[protocol.LogID]time.Time{},
	}
	s.found.Store(new(silent))
	return s
}

// holder is a recorder that has left logs open.
type holder struct {
	noticed time.Time           // its silence counts from here, if no node remembers a vouch
	rooms   map[string][]string // the replicas in each
	silent  bool                // at the last look
}

// silent is the outcome of one look.
type silent struct {
	at        time.Time
	logs      []protocol.SilentLog
	sorted    sync.Once // by the first call of List
	recorders int
	longest   time.Duration
}

// NoteClaim has a room reviewed, since one of its claims has changed.
func (s *Silence) NoteClaim(room string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claimed[room] = true
}

func (s *Silence) takeClaimed() []string {
	s.mu.Lock()
	claimed := s.claimed
	s.claimed = map[string]bool{}
	s.mu.Unlock()
	return slices.Collect(maps.Keys(claimed))
}

// Report sums up the last look in a status.
func (s *Silence) Report(status *protocol.NodeStatus) {
	if found := s.found.Load(); len(found.logs) > 0 {
		status.SilentLogs, status.SilentRecorders, status.Silence = len(found.logs), found.recorders, found.longest+time.Since(found.at)
	}
}

// Watch looks for silent logs until ctx ends. The node must have caught up, or it may lack the claims that close them.
func (s *Silence) Watch(ctx context.Context) {
	const leastRest, restFactor = time.Second, 10
	var version uint64
	for rest := time.Duration(0); wait.For(ctx, rest) == nil; {
		began, m := time.Now(), s.Nodes.Map()
		err := s.reviewRooms(ctx, m, !m.PlacesAs(version))
		newMap := m.Version != version // which may have erased rooms
		if version = 0; err == nil {
			version, err = m.Version, cmp.Or(s.findSilent(ctx, m, newMap), s.liftSeals(ctx))
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("can't look for silent logs", "error", err)
		}
		rest = min(max(leastRest, restFactor*time.Since(began)), protocol.MaxLag/2)
	}
}

// reviewRooms reviews those whose claims have changed, or all.
func (s *Silence) reviewRooms(ctx context.Context, m *cluster.Map, all bool) error {
	review := func(room string) error { return s.review(m, room) }
	for cursor := (protocol.Cursor{}); all; all = cursor.From != "" {
		rooms, next, err := s.Rooms.Changed(cursor)
		if cursor = next; err != nil {
			return err
		}
		if err := schedule.InSteps(ctx, s.Gate, rooms, review); err != nil {
			return err
		}
	}
	return schedule.InSteps(ctx, s.Gate, s.takeClaimed(), review)
}

// review notes who holds a room's logs open, and which of its runs are sealed.
func (s *Silence) review(m *cluster.Map, room string) error {
	var logs []*succession.Log
	if m.IsHome(cluster.PartitionOf(room), s.Name) {
		held, err := s.Rooms.Holding(room, nil)
		if err != nil {
			s.NoteClaim(room)
			return err
		}
		logs = succession.Resolve([]succession.Answer{{Holding: held}})
	}
	for _, log := range s.open[room] {
		delete(s.holders[log.Session].rooms, room)
	}
	delete(s.open, room)
	for _, log := range logs {
		id := protocol.LogID{Room: room, Replica: log.Replica}
		if !slices.ContainsFunc(log.Unsealed(), isUnowned) {
			delete(s.unowned, id)
		} else if _, noticed := s.unowned[id]; !noticed {
			s.unowned[id] = time.Now()
		}
		for _, run := range log.Unsealed() {
			if h := s.holderOf(run.Session); !slices.Contains(h.rooms[room], log.Replica) {
				h.rooms[room] = append(h.rooms[room], log.Replica)
				s.open[room] = append(s.open[room], protocol.SilentLog{Log: id, Session: run.Session})
			}
		}
	}
	s.noteSeals(room, logs)
	return nil
}

func (s *Silence) holderOf(session protocol.Session) *holder {
	if s.holders[session] == nil {
		s.holders[session] = &holder{noticed: time.Now(), rooms: map[string][]string{}}
	}
	return s.holders[session]
}

// reviewStale reviews, once each, the rooms of silent or sealed runs that may have got records since their last review.
// Those can end a run, or undo a seal, with no change of a claim.
func (s *Silence) reviewStale(ctx context.Context, m *cluster.Map, silences map[protocol.Session]time.Duration, all bool) (err error) {
	var changed []string
	var next protocol.Cursor
	if len(silences)+len(s.sealed) > 0 {
		if changed, next, err = s.Rooms.Changed(s.changes); err != nil {
			return err
		}
	}
	if all || next.From != "" { // any room may have changed
		changed = slices.AppendSeq(slices.Collect(maps.Keys(s.open)), maps.Keys(s.sealed))
	}
	stale := map[string]bool{}
	isSilent := func(log protocol.SilentLog) bool { return silences[log.Session] > 0 }
	for _, room := range changed {
		if s.sealed[room] != nil || slices.ContainsFunc(s.open[room], isSilent) {
			stale[room] = true
		}
	}
	for session := range silences {
		if h := s.holders[session]; !h.silent {
			for room := range h.rooms {
				stale[room] = true
			}
		}
	}
	if err := schedule.InSteps(ctx, s.Gate, slices.Collect(maps.Keys(stale)), func(room string) error { return s.review(m, room) }); err != nil {
		return err
	}
	for session, h := range s.holders {
		h.silent = silences[session] > 0
	}
	s.changes = protocol.Cursor{Life: next.Life, Serial: next.Serial}
	return nil
}

func isUnowned(run *succession.Run) bool { return run.Session == protocol.Session{} }

func (s *Silence) findSilent(ctx context.Context, m *cluster.Map, newMap bool) error {
	found := &silent{at: time.Now()}
	if s.RefusesWrites() { // it can't have stored the latest closes, so it leaves this to the other homes
		s.found.Store(found)
		return nil
	}
	silences := s.silentHolders(ctx, m)
	if err := s.reviewStale(ctx, m, silences, newMap); err != nil {
		return err
	}
	for session, silence := range silences {
		before := len(found.logs)
		for room, replicas := range s.holders[session].rooms {
			for _, replica := range replicas {
				log := protocol.SilentLog{Log: protocol.LogID{Room: room, Replica: replica}, Session: session, For: silence}
				if session == (protocol.Session{}) {
					log.For = time.Since(s.unowned[log.Log])
				}
				if log.For > protocol.MaxLag {
					found.logs = append(found.logs, log)
				}
			}
		}
		if len(found.logs) > before {
			s.Roll.keepListed(session)
			found.recorders, found.longest = found.recorders+1, max(found.longest, silence)
		}
	}
	s.found.Store(found)
	return nil
}

// silentHolders says for how long those have been that are. A recorder may be cut off
// from this node alone, so the peers are asked too.
func (s *Silence) silentHolders(ctx context.Context, m *cluster.Map) map[protocol.Session]time.Duration {
	holders := s.holders
	maps.DeleteFunc(holders, func(_ protocol.Session, h *holder) bool { return len(h.rooms) == 0 })
	var suspects []protocol.Session
	for session := range holders {
		if time.Since(s.Roll.hear(session, time.Time{})) > protocol.MaxLag {
			suspects = append(suspects, session)
		}
	}
	for batch := range slices.Chunk(suspects, protocol.MaxBatch) {
		asked := time.Now() // so that a vouch doesn't grow younger as it is passed around
		for _, answer := range client.AskEach(ctx, s.Nodes, m, calls.Patience/2, protocol.Heard, batch) {
			for i, age := range answer.Reply[:min(len(answer.Reply), len(batch))] {
				if age > 0 {
					s.Roll.hear(batch[i], asked.Add(-age))
				}
			}
		}
	}
	silences := map[protocol.Session]time.Duration{}
	for _, session := range suspects {
		if silence := time.Since(cmp.Or(s.Roll.hear(session, time.Time{}), holders[session].noticed)); silence > protocol.MaxLag {
			silences[session] = silence
		}
	}
	return silences
}

// List answers protocol.SilentLogs.
func (s *Silence) List(_ context.Context, _ *wire.Session, after protocol.SilentLog) ([]protocol.SilentLog, error) {
	found := s.found.Load()
	found.sorted.Do(func() { slices.SortFunc(found.logs, protocol.SilentLog.Compare) })
	rest := found.logs[sort.Search(len(found.logs), func(i int) bool { return found.logs[i].Compare(after) > 0 }):]
	page := slices.Clone(rest[:min(len(rest), silentPerPage)])
	for i := range page {
		page[i].For += time.Since(found.at)
	}
	return page, nil
}
