package folder

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// blocksAnswerBytes is where Blocks stops short.
const blocksAnswerBytes = 4 << 20

// mostLooked bounds the rooms whose views are kept. It is more than are read at once.
const mostLooked = 512

// BytesRead implements source.Source. Head's check is not among it.
func (f *Folder) BytesRead() int64 { return f.bytesRead.Load() }

// Mark implements source.Source. No sweeper works on a folder.
func (f *Folder) Mark(context.Context, string, string, uint64) (source.Mark, error) {
	return source.Mark{}, nil
}

// view is a room as of some commit. It is a succession.Store.
type view struct {
	folder  *Folder
	room    string
	logs    []*succession.Log
	changes int // the folder's, at the time
}

// IsOutdated implements source.Numbering. A folder fails the reads of a view whose records have moved.
func (view) IsOutdated() bool { return false }

// resolve returns a room's logs, or only the named ones, as of the commits that have been read.
func (f *Folder) resolve(room string, replicas ...string) view {
	f.mu.Lock()
	defer f.mu.Unlock()
	logs, held := f.catalog.rooms[room], protocol.Holding{}
	if replicas == nil {
		replicas = slices.Collect(maps.Keys(logs))
	}
	for _, replica := range replicas {
		runs := make([]protocol.Run, len(logs[replica]))
		for i, r := range logs[replica] {
			runs[i] = r.Run
		}
		held.Logs = append(held.Logs, protocol.Log{Replica: replica, Runs: runs})
	}
	return view{f, room, succession.Resolve([]succession.Answer{{Holding: held}}), f.changes}
}

// look is resolve with the logs settled, having looked for new commits if they don't reach as far as the ranges.
// It fails if their records have moved since the head that the caller is under.
func (f *Folder) look(ctx context.Context, room string, ranges ...source.Range) (view, error) {
	v := f.settled(ctx, room)
	if slices.ContainsFunc(ranges, func(r source.Range) bool {
		l := succession.Find(v.logs, r.Replica)
		return l == nil || l.Tip.Pos < r.To
	}) {
		if _, err := f.refresh(); err != nil {
			return v, err
		}
		v = f.settled(ctx, room)
	}
	if then, isUnder := source.NumberingOf(ctx).(*view); isUnder && then.folder == f && then.room == room && then.changes != v.changes {
		if moved := succession.Moved(then.logs, v.logs); len(moved) > 0 {
			return v, source.Moved(moved...)
		}
	}
	return v, ctx.Err()
}

func (f *Folder) settled(ctx context.Context, room string) view {
	f.mu.Lock()
	v, changes := f.looked[room], f.changes
	f.mu.Unlock()
	if v.folder != nil && v.changes == changes {
		return v
	}
	var failure error // which is among a log's Missing, and may pass
	v = f.resolve(room)
	for _, l := range v.logs {
		failure = cmp.Or(failure, l.Settle(ctx, v, room))
	}
	if failure == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.looked) >= mostLooked {
			clear(f.looked)
		}
		f.looked[room] = v
	}
	return v
}

// spans returns those that hold any of a need, in order.
func (v view) spans(n succession.Need) (spans []span) {
	v.folder.mu.Lock()
	defer v.folder.mu.Unlock()
	if r := v.folder.catalog.rooms[v.room][n.Replica].find(n.Run.Epoch); r != nil {
		for _, part := range n.Left {
			spans = append(spans, r.within(part.From, part.To)...)
		}
	}
	return slices.Compact(spans)
}

// fetch reads the block of one of a need's spans.
func (v view) fetch(file frames, n succession.Need, s span) (*block.Block, []byte, error) {
	v.folder.bytesRead.Add(int64(s.at.size))
	encoded, err := file.read(s.at)
	if errors.Is(err, frame.ErrDamaged) {
		n.Left = succession.Between(s.first, s.last)
		err = &source.MissingError{Missing: []source.Missing{{Range: n.Range(), Reason: source.Chain}}}
	}
	if err != nil {
		return nil, nil, err
	}
	b, err := block.Open(encoded)
	return b, encoded, err
}

// Spans implements succession.Store.
func (v view) Spans(ctx context.Context, needs []succession.Need) (spans []history.Span, _ error) {
	file := openFrames(v.folder.path(blocksFile))
	defer file.close()
	seen, weight := map[location]bool{}, 0
	for _, n := range needs {
		for _, s := range v.spans(n) {
			if seen[s.at] {
				continue
			}
			seen[s.at] = true
			b, _, err := v.fetch(file, n, s)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return nil, err
			}
			decoded, err := b.Spans()
			if err != nil {
				return nil, err
			}
			if spans, weight = append(spans, decoded...), weight+b.Weight(); weight >= source.ReadBytes {
				return spans, nil
			}
		}
	}
	return spans, nil
}

// Checkpoint implements succession.Store.
func (v view) Checkpoint(_ context.Context, needs []succession.Need, _ bool) (history.Checkpoint, error) {
	file := openFrames(v.folder.path(blocksFile))
	defer file.close()
	for _, n := range slices.Backward(needs) {
		last := n.Left[len(n.Left)-1].To
		for _, s := range slices.Backward(v.spans(n)) {
			if s.checkpoint == 0 || s.checkpoint > last {
				continue
			}
			if !n.Run.Held.Has(s.checkpoint) { // it is known to be damaged, which whoever reads on from an earlier one meets
				continue
			}
			b, _, err := v.fetch(file, n, s)
			if err != nil {
				return history.Checkpoint{}, err
			}
			c, err := b.Checkpoint(last, func(e *block.Extent) bool {
				return e.Replica == n.Replica && e.Epoch == n.Run.Epoch && e.First == s.first
			})
			if c.Pos == 0 {
				return c, cmp.Or(err, ErrDamaged)
			} else if n.Left.Has(c.Pos) {
				return c, nil
			}
		}
	}
	return history.Checkpoint{}, nil
}

// Read implements source.Source.
func (f *Folder) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	v, err := f.look(ctx, room, ranges...)
	if err != nil {
		return nil, err
	}
	return succession.Read(ctx, v, v.logs, ranges, true)
}

// Blocks implements block.Source.
func (f *Folder) Blocks(ctx context.Context, room string, r source.Range) (blocks [][]byte, _ error) {
	v, err := f.look(ctx, room, r)
	if err != nil {
		return nil, err
	}
	needs, err := succession.Plan(v.logs, []source.Range{r}, true)
	if err != nil || len(needs) == 0 {
		return nil, err
	}
	spans := slices.CompactFunc(v.spans(needs[0]), func(a, b span) bool { return a.at == b.at })
	file := openFrames(v.folder.path(blocksFile))
	defer file.close()
	for i, size := 0, 0; i < len(spans) && size < blocksAnswerBytes; i++ {
		b, encoded, err := v.fetch(file, needs[0], spans[i])
		if err == nil {
			encoded, err = succession.PresentBlock(v.logs, b, encoded)
		}
		if err != nil {
			return nil, err
		}
		blocks, size = append(blocks, encoded), size+len(encoded)
	}
	return blocks, nil
}

// Checkpoint implements source.Source.
func (f *Folder) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	v, err := f.look(ctx, room, source.Range{Replica: replica, To: pos})
	if l := succession.Find(v.logs, replica); l != nil && err == nil {
		return l.Checkpoint(ctx, v, pos)
	}
	return history.Checkpoint{}, err
}

// SeekTime implements source.Source.
func (f *Folder) SeekTime(ctx context.Context, room, replica string, t time.Time) (history.Pos, error) {
	v, err := f.look(ctx, room, source.Range{Replica: replica, To: history.MaxPos})
	l := succession.Find(v.logs, replica)
	if l == nil || err != nil {
		return 1, err
	}
	reached := func(nanoseconds int64) bool { return !time.Unix(0, nanoseconds).Before(t) }
	for _, p := range l.Pieces {
		n := succession.Need{Replica: replica, Run: p.Run, Left: p.Stored(p.Positions())}
		for _, s := range v.spans(n) {
			if !reached(s.latest) {
				continue
			}
			var found history.Pos
			part := succession.Need{Replica: replica, Run: p.Run, Left: n.Left.Intersect(succession.Between(s.first, s.last))}
			err := succession.EachSpan(ctx, v, part, func(span *history.Span) error {
				if i := slices.IndexFunc(span.Records, func(r history.Record) bool { return reached(r.Time) }); i >= 0 {
					found = span.Records[i].Pos + p.Move.By
				}
				return nil
			})
			if found > 0 || err != nil {
				return found, err
			}
		}
	}
	return l.End + 1, nil
}
