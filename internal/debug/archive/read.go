package archive

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// answerBytes is the size past which Blocks stops short.
const answerBytes = 4 << 20

// Read implements source.Source.
func (f *File) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	if err := f.require(room, ranges...); err != nil {
		return nil, err
	}
	var spans []history.Span
	decoded, weight := map[int64]bool{}, 0
	for i := 0; i < len(ranges) && weight < source.ReadBytes; i++ {
		err := f.walk(ctx, room, ranges[i], func(e indexEntry) (bool, error) {
			if decoded[e.Offset] {
				return true, nil
			}
			encoded, err := f.load(e.Offset, blockFrame)
			if err != nil {
				return false, err
			}
			b, err := block.Open(encoded)
			if err != nil {
				return false, err
			}
			more, err := f.shared.Spans(b, encoded)
			spans, decoded[e.Offset], weight = append(spans, more...), true, weight+b.Weight()
			return weight < source.ReadBytes, err
		})
		if err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// Blocks implements block.Source.
func (f *File) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	if err := f.require(room, r); err != nil {
		return nil, err
	}
	var blocks [][]byte
	size, loaded := 0, map[int64]bool{}
	err := f.walk(ctx, room, r, func(e indexEntry) (bool, error) {
		if loaded[e.Offset] {
			return true, nil
		}
		encoded, err := f.load(e.Offset, blockFrame)
		blocks, size, loaded[e.Offset] = append(blocks, encoded), size+len(encoded), true
		return size < answerBytes, err
	})
	if err != nil {
		return nil, err
	}
	return blocks, nil
}

// Checkpoint implements source.Source.
func (f *File) Checkpoint(_ context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	l, err := f.log(room, replica)
	if err != nil {
		return history.Checkpoint{}, err
	}
	if pos < l.Expired {
		return history.Checkpoint{}, &source.MissingError{Missing: []source.Missing{l.missing(1, l.Expired, source.Expired)}}
	}
	var base history.Checkpoint
	for _, c := range l.bases {
		if c.Pos <= pos {
			base = c
		}
	}
	page, found := lastWithCheckpoint(l.Pages, base.Pos+1, pos)
	if !found {
		return base, nil
	}
	entries, err := f.entries(l, page)
	if err != nil {
		return history.Checkpoint{}, err
	}
	e, found := lastWithCheckpoint(entries, base.Pos+1, pos)
	if !found {
		return base, nil
	}
	c, err := f.checkpointIn(e, replica, pos)
	return c, l.refusal(e, err)
}

// lastWithCheckpoint returns the last entry that reaches into a range and has a checkpoint no later than its end.
func lastWithCheckpoint(entries []indexEntry, from, to history.Pos) (indexEntry, bool) {
	for _, e := range slices.Backward(overlapping(entries, from, to)) {
		if e.Checkpoint != 0 && e.Checkpoint <= to {
			return e, true
		}
	}
	return indexEntry{}, false
}

func (f *File) checkpointIn(e indexEntry, replica string, pos history.Pos) (history.Checkpoint, error) {
	b, err := f.block(e)
	if err != nil {
		return history.Checkpoint{}, err
	}
	c, err := b.Checkpoint(pos, func(span *block.Extent) bool { return span.Replica == replica && span.First == e.First })
	if c.Pos == 0 {
		err = cmp.Or(err, frame.ErrDamaged)
	}
	return c, err
}

// SeekTime implements source.Source.
func (f *File) SeekTime(_ context.Context, room, replica string, t time.Time) (history.Pos, error) {
	l, err := f.log(room, replica)
	if err != nil {
		return 0, err
	}
	reaches := func(nanoseconds int64) bool { return !time.Unix(0, nanoseconds).Before(t) }
	entryReaches := func(e indexEntry) bool { return reaches(e.MaxTime) }
	page := slices.IndexFunc(l.Pages, entryReaches)
	if page < 0 {
		return l.End + 1, nil
	}
	entries, err := f.entries(l, l.Pages[page])
	if err != nil {
		return 0, err
	}
	if i := slices.IndexFunc(entries, entryReaches); i >= 0 {
		spans, err := f.spans(entries[i])
		if err != nil {
			return 0, l.refusal(entries[i], err)
		}
		for _, span := range spans {
			j := slices.IndexFunc(span.Records, func(r history.Record) bool { return reaches(r.Time) })
			if span.Replica == replica && span.First() == entries[i].First && j >= 0 {
				return span.Records[j].Pos, nil
			}
		}
	}
	return 0, l.refusal(l.Pages[page], frame.ErrDamaged)
}

// require fails unless the file holds all of the ranges.
func (f *File) require(room string, ranges ...source.Range) error {
	var missing []source.Missing
	for _, r := range ranges {
		l, err := f.log(room, r.Replica)
		if err != nil {
			return err
		}
		first := sort.Search(len(l.Missing), func(i int) bool { return l.Missing[i].To == 0 || l.Missing[i].To >= r.From })
		end := sort.Search(len(l.Missing), func(i int) bool { return l.Missing[i].From > r.To })
		holes := slices.Concat([]hole{{1, l.Expired, source.Expired}}, l.Missing[first:max(first, end)], []hole{{l.End + 1, r.To, source.Unflushed}})
		for i, h := range holes {
			if h.To == 0 && i > 0 {
				h.To = r.To
			}
			if from, to := max(h.From, r.From), min(h.To, r.To); from <= to {
				missing = append(missing, l.missing(from, to, h.Reason))
			}
		}
	}
	if len(missing) > 0 {
		return &source.MissingError{Missing: missing}
	}
	return f.admit(room)
}

// walk visits the spans that reach into r, in order, while visit says to go on.
func (f *File) walk(ctx context.Context, room string, r source.Range, visit func(indexEntry) (bool, error)) error {
	l, err := f.log(room, r.Replica)
	if err != nil || r.From > r.To {
		return err
	}
	for _, page := range overlapping(l.Pages, r.From, r.To) {
		entries, err := f.entries(l, page)
		if err != nil {
			return err
		}
		for _, e := range overlapping(entries, r.From, r.To) {
			if err := ctx.Err(); err != nil {
				return err
			}
			if more, err := visit(e); err != nil || !more {
				return l.refusal(e, err)
			}
		}
	}
	return nil
}

func (f *File) block(e indexEntry) (*block.Block, error) {
	encoded, err := f.load(e.Offset, blockFrame)
	if err != nil {
		return nil, err
	}
	return block.Open(encoded)
}

func (f *File) spans(e indexEntry) ([]history.Span, error) {
	b, err := f.block(e)
	if err != nil {
		return nil, err
	}
	return b.Spans()
}
