package timeline

import (
	"context"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// A question opens its room several times: to find its hashes, before and after the flush, and to hear other logs. Each
// head has a Room and a cache of its own. While the logs only grow, a shared cache spares the later ones the earlier ones' reads.

// sharedBytes bounds the records that a question remembers. Those that it read first are the ones that it comes back to.
const sharedBytes = 64 << 20

type sharingKey struct{ room string }

// sharing has that of a question's newest numbering.
type sharing struct {
	mu     sync.Mutex
	newest *sharedCache
}

// Remembering returns a context in which the Rooms of some name share what they read. They must all have one source.
func Remembering(ctx context.Context, room string) context.Context {
	if ctx.Value(sharingKey{room}) != nil {
		return ctx
	}
	return context.WithValue(ctx, sharingKey{room}, new(sharing))
}

// sharedCache is what has been read under heads that differ only in that logs have grown, expired or begun. A nil one holds nothing.
type sharedCache struct {
	mu     sync.Mutex
	logs   map[string]*sharedLog
	weight int
}

type sharedLog struct {
	epoch       uint64
	missing     []source.Missing
	pieces      []piece
	checkpoints []heldCheckpoint
}

// piece is a range of a log, and spans that cover it.
type piece struct {
	from, to history.Pos
	spans    []*history.Span
}

// heldCheckpoint is the last at or before each position from its own through some other.
type heldCheckpoint struct {
	history.Checkpoint
	through history.Pos
}

// sharedCacheFor returns the context's for a head, or nil. A restore names a position in another log, so any move ends all of it.
func sharedCacheFor(ctx context.Context, room string, head source.Head) *sharedCache {
	all, remembers := ctx.Value(sharingKey{room}).(*sharing)
	if !remembers {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.newest == nil || !all.newest.admits(head) {
		all.newest = &sharedCache{logs: make(map[string]*sharedLog, len(head.Logs))}
		all.newest.admits(head)
	}
	return all.newest
}

// admits reports whether a head numbers the known logs as the earlier ones did, and if so notes its new logs.
func (m *sharedCache) admits(head source.Head) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range head.Logs {
		l := &head.Logs[i]
		if known := m.logs[l.Replica]; known != nil && (known.epoch != l.Epoch || !slices.Equal(known.missing, l.Missing)) {
			return false
		}
	}
	for i := range head.Logs {
		if l := &head.Logs[i]; m.logs[l.Replica] == nil {
			m.logs[l.Replica] = &sharedLog{epoch: l.Epoch, missing: l.Missing}
		}
	}
	return true
}

// recall returns the spans that it has of the beginnings of some ranges, and what is left of those.
func (m *sharedCache) recall(ranges []source.Range) (spans []history.Span, rest []source.Range) {
	if m == nil {
		return nil, ranges
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range ranges {
		for l := m.logs[r.Replica]; r.From <= r.To; {
			held := l.pieceAt(r.From)
			if held == nil {
				rest = append(rest, r)
				break
			}
			for _, span := range held.spans {
				if span.Last() >= r.From && span.First() <= r.To {
					spans = append(spans, *span)
				}
			}
			r.From = held.to + 1
		}
	}
	return spans, rest
}

func (l *sharedLog) pieceAt(pos history.Pos) *piece {
	for i := range l.pieces {
		if p := &l.pieces[i]; p.from <= pos && pos <= p.to {
			return p
		}
	}
	return nil
}

// keep takes a chunk that has been loaded.
func (m *sharedCache) keep(c *chunk) {
	if m == nil || c.awaitsASource() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.logs[c.log.Replica]; m.weight+c.weight <= sharedBytes && (l.pieceAt(c.from) == nil || l.pieceAt(c.to) == nil) {
		l.pieces, m.weight = append(l.pieces, piece{c.from, c.to, c.spans}), m.weight+c.weight
	}
}

// awaitsASource reports whether one of its spans has a restore whose `from` a later head may fill in, once that record has come.
func (c *chunk) awaitsASource() bool {
	for _, span := range c.spans {
		for i := range span.Records {
			if r := &span.Records[i]; r.Kind == history.Restore && r.Extra.Taken.Run != 0 && r.Extra.From.Pos == 0 {
				return true
			}
		}
	}
	return false
}

// checkpoint asks the source for a log's last at or before a position, unless that is known.
func (m *sharedCache) checkpoint(l *Log, pos history.Pos) (history.Checkpoint, error) {
	ask := func() (history.Checkpoint, error) {
		return l.Room.src.Checkpoint(l.Room.ctx, l.Room.Name, l.Replica, pos)
	}
	if m == nil {
		return ask()
	}
	m.mu.Lock()
	known := m.logs[l.Replica]
	held := known.checkpoints
	m.mu.Unlock()
	if i := slices.IndexFunc(held, func(c heldCheckpoint) bool { return l.Expired <= c.Pos && c.Pos <= pos && pos <= c.through }); i >= 0 {
		return held[i].Checkpoint, nil
	}
	checkpoint, err := ask()
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.weight+len(checkpoint.Cut) <= sharedBytes && len(known.checkpoints) < 4*keptCheckpoints {
		known.checkpoints, m.weight = append(known.checkpoints, heldCheckpoint{checkpoint, min(pos, l.End)}), m.weight+len(checkpoint.Cut)
	}
	return checkpoint, err
}
