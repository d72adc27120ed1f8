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
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// silentPerPage keeps a page of the longest names within a reply.
const silentPerPage = 4096

// Silence finds the open logs, of the rooms that the node is a home to, whose recorders
// no node hears. It goes by the stored claims, so neither time nor a restart hides one.
type Silence struct {
	SilenceOptions

	mu    sync.Mutex
	heard []claimNews // since the last look
	// isWatching says that Watch has begun. Its first look reads what has come before.
	isWatching bool

	// Only Watch uses the rest, apart from found.
	holders map[protocol.Session]*holder
	open    map[string][]openRun      // by room, those that may be
	sealed  map[string][]standingSeal // by room, as of its last review
	due     map[string]bool           // rooms to review
	// unsteady are the rooms in which records can end a silent run or undo a seal, with no change of a claim.
	unsteady map[string]bool
	outrun   map[string]bool // those of them that have such a silent run
	changes  protocol.Cursor // as of the last look at those
	// unowned has when each log was noticed that came open from a dead recorder's spool. Those share the zero session.
	unowned map[protocol.LogID]time.Time
	found   atomic.Pointer[silent]
}

// Rooms is the rooms that a node holds.
type Rooms interface {
	Changed(since protocol.Cursor) (rooms []string, next protocol.Cursor, err error)
	Holding(room string, only *string) (protocol.Holding, error)
	MayHaveChanged(room string, since protocol.Cursor, run func(replica string, epoch uint64) bool) bool
}

// SilenceOptions are all required.
type SilenceOptions struct {
	Name          string // the node's
	Roll          *Roll
	Rooms         Rooms
	Bookmark      *holdings.Bookmark
	RefusesWrites func() bool // whether the store does
	Nodes         *client.Client
	Gate          schedule.Gate
	Logger        *slog.Logger
}

// NewSilence returns one that lists no logs until it watches.
func NewSilence(options SilenceOptions) *Silence {
	s := &Silence{
		SilenceOptions: options, holders: map[protocol.Session]*holder{}, open: map[string][]openRun{}, sealed: map[string][]standingSeal{},
		due: map[string]bool{}, unsteady: map[string]bool{}, outrun: map[string]bool{}, unowned: map[protocol.LogID]time.Time{},
	}
	s.found.Store(new(silent))
	return s
}

// silent is the outcome of one look.
type silent struct {
	at        time.Time
	logs      []protocol.SilentLog
	sorted    sync.Once // by the first call of List
	recorders int
	longest   time.Duration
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
	s.mu.Lock()
	s.isWatching = true
	s.mu.Unlock()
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
		} else if err == nil {
			s.Bookmark.Keep(m, s.roomsOfInterest)
		}
		rest = min(max(leastRest, restFactor*time.Since(began)), protocol.MaxLag/2)
	}
}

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
		for room, replicas := range s.holders[session].silentLogs {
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
	maps.DeleteFunc(holders, func(_ protocol.Session, h *holder) bool { return h.runs == 0 })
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
