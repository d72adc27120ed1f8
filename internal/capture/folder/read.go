package folder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// blocksAnswerBytes is where Blocks stops short.
const blocksAnswerBytes = 4 << 20

// BytesRead implements source.Source. Head's check is not among it.
func (f *Folder) BytesRead() int64 { return f.bytesRead.Load() }

// Mark implements source.Source. No sweeper works on a folder.
func (f *Folder) Mark(context.Context, string, string, uint64) (source.Mark, error) {
	return source.Mark{}, nil
}

// fetch reads the block of a span.
func (f *Folder) fetch(replica string, s span) ([]byte, error) {
	f.bytesRead.Add(int64(s.at.size))
	encoded, err := readFrame(f.path(blocksFile), s.at.offset, s.at.size)
	if errors.Is(err, frame.ErrDamaged) {
		lost := source.Range{Replica: replica, From: s.first, To: s.last}
		return nil, &source.MissingError{Missing: []source.Missing{{Range: lost, Reason: source.Chain}}}
	}
	return encoded, err
}

// covering returns the spans that hold a range, which must be whole.
func (f *Folder) covering(room string, r source.Range) ([]span, error) {
	if r.From = max(r.From, 1); r.From > r.To {
		return nil, nil
	}
	l, err := f.snapshot(room, r.Replica, r.To)
	if err != nil {
		return nil, err
	}
	if missing := l.missing(r); len(missing) > 0 {
		return nil, &source.MissingError{Missing: missing}
	}
	return l.spans[l.reaching(r.From) : l.reaching(r.To)+1], nil
}

// Read implements source.Source.
func (f *Folder) Read(ctx context.Context, room string, ranges []source.Range) (spans []history.Span, err error) {
	seen := map[location]bool{}
	for _, r := range ranges {
		covering, err := f.covering(room, r)
		if err != nil {
			return nil, err
		}
		for _, s := range covering {
			if seen[s.at] {
				continue
			}
			seen[s.at] = true
			encoded, err := f.fetch(r.Replica, s)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return nil, err
			}
			decoded, err := block.Decode(encoded)
			if err != nil {
				return nil, err
			}
			spans = append(spans, decoded...)
		}
	}
	return spans, nil
}

// Blocks implements block.Source.
func (f *Folder) Blocks(_ context.Context, room string, r source.Range) (blocks [][]byte, err error) {
	covering, err := f.covering(room, r)
	for i, size := 0, 0; i < len(covering) && size < blocksAnswerBytes && err == nil; i++ {
		if i == 0 || covering[i].at != covering[i-1].at {
			var encoded []byte
			encoded, err = f.fetch(r.Replica, covering[i])
			blocks, size = append(blocks, encoded), size+len(encoded)
		}
	}
	if err != nil {
		return nil, err
	}
	return blocks, nil
}

// Checkpoint implements source.Source.
func (f *Folder) Checkpoint(_ context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	l, err := f.snapshot(room, replica, pos)
	if err != nil {
		return history.Checkpoint{}, err
	}
	for _, s := range slices.Backward(l.spans[:min(l.reaching(pos)+1, len(l.spans))]) {
		if s.checkpoint > 0 && s.checkpoint <= pos {
			return f.checkpointIn(replica, s, pos)
		}
	}
	return history.Checkpoint{}, nil
}

func (f *Folder) checkpointIn(replica string, s span, pos history.Pos) (history.Checkpoint, error) {
	encoded, err := f.fetch(replica, s)
	if err != nil {
		return history.Checkpoint{}, err
	}
	b, err := block.Open(encoded)
	if err != nil {
		return history.Checkpoint{}, err
	}
	c, err := b.Checkpoint(pos, func(e *block.Extent) bool { return e.Replica == replica && e.First == s.first })
	if c.Pos == 0 {
		err = cmp.Or(err, ErrDamaged)
	}
	return c, err
}

// SeekTime implements source.Source.
func (f *Folder) SeekTime(_ context.Context, room, replica string, t time.Time) (history.Pos, error) {
	l, err := f.snapshot(room, replica, history.MaxPos)
	reached := func(nanoseconds int64) bool { return !time.Unix(0, nanoseconds).Before(t) }
	i := slices.IndexFunc(l.spans, func(s span) bool { return reached(s.latest) })
	if i < 0 || err != nil {
		return l.end() + 1, err
	}
	found, err := f.decode(replica, l.spans[i])
	if err != nil {
		return 0, err
	}
	return found.First() + history.Pos(slices.IndexFunc(found.Records, func(r history.Record) bool { return reached(r.Time) })), nil
}

// decode returns one span's records.
func (f *Folder) decode(replica string, s span) (history.Span, error) {
	encoded, err := f.fetch(replica, s)
	if err != nil {
		return history.Span{}, err
	}
	spans, err := block.Decode(encoded)
	for _, found := range spans {
		if found.Replica == replica && found.First() == s.first {
			return found, nil
		}
	}
	return history.Span{}, errors.Join(ErrDamaged, err)
}

// eachRecord visits the records of a log in from..to that were captured, in
// order, until visit returns false.
func (f *Folder) eachRecord(replica string, l *log, from, to history.Pos, visit func(*history.Record) bool) error {
	for _, s := range l.spans[l.reaching(from):] {
		if s.first > to {
			break
		}
		found, err := f.decode(replica, s)
		if err != nil {
			return err
		}
		for i := range found.Records {
			if r := &found.Records[i]; r.Pos >= from && r.Pos <= to && !visit(r) {
				return nil
			}
		}
	}
	return nil
}
