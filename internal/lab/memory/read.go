package memory

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sort"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

const defaultSpanSize = 256

// Rooms implements source.Source.
func (s *Source) Rooms(context.Context) iter.Seq2[string, error] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	names := slices.Sorted(maps.Keys(s.rooms))
	return func(yield func(string, error) bool) {
		for _, name := range names {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// Head implements source.Source.
func (s *Source) Head(_ context.Context, room string) (source.Head, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r := s.rooms[room]
	if r == nil {
		return source.Head{}, source.ErrNoRoom
	}
	head := source.Head{Members: slices.Clone(r.members)}
	for _, replica := range slices.Sorted(maps.Keys(r.logs)) {
		l := r.logs[replica]
		entry := source.Log{
			Replica: replica, Expired: l.expired, End: l.progress.Pos, Chain: l.chainBefore(len(l.records)),
			Tail: l.tail, Automatic: s.Automatic, Members: r.members, Dropped: l.dropped, Missing: l.lostWithin(l.expired+1, l.progress.Pos),
			Restores: slices.DeleteFunc(slices.Clone(l.restores), func(pos history.Pos) bool { return pos <= l.expired }),
		}
		if len(l.records) > 0 {
			entry.Time = time.Unix(0, l.records[len(l.records)-1].Time)
		}
		head.Logs = append(head.Logs, entry)
	}
	return head, nil
}

// FreshHead is Head, since nothing is ever in flight.
func (s *Source) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

// Read implements source.Source. Like a real store it returns more than was
// asked for: whole spans of SpanSize.
func (s *Source) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var spans []history.Span
	var missing []source.Missing
	for _, want := range ranges {
		l, err := s.existing(room, want.Replica)
		if err != nil {
			return nil, err
		}
		if lacking := l.lacking(want); len(lacking) > 0 {
			missing = append(missing, lacking...)
			continue
		}
		for pos := want.From; pos <= want.To; {
			span := l.spanAround(pos, history.Pos(cmp.Or(s.SpanSize, defaultSpanSize)))
			span.Replica = want.Replica
			spans, pos = append(spans, span), span.Last()+1
			s.read.Add(weigh(&span))
		}
	}
	if len(missing) > 0 {
		return nil, &source.MissingError{Missing: missing}
	}
	return spans, ctx.Err()
}

// Span returns the readable records around the first of a range, as far as they lie within another. It fails as Read does.
func (s *Source) Span(room string, want, within source.Range) (history.Span, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l, err := s.existing(room, want.Replica)
	if err != nil {
		return history.Span{}, err
	}
	if lacking := l.lacking(want); len(lacking) > 0 {
		return history.Span{}, &source.MissingError{Missing: lacking}
	}
	span := l.spanWithin(want.From, within.From, within.To)
	span.Replica = want.Replica
	return span, nil
}

// Checkpoint implements source.Source.
func (s *Source) Checkpoint(_ context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l, err := s.existing(room, replica)
	if err != nil {
		return history.Checkpoint{}, err
	}
	if pos < l.expired {
		expired := source.Missing{Range: source.Range{Replica: replica, From: 1, To: l.expired}, Reason: source.Expired}
		return history.Checkpoint{}, &source.MissingError{Missing: []source.Missing{expired}}
	}
	c := l.checkpoint(pos)
	s.read.Add(int64(len(c.Cut)))
	return c, nil
}

// SeekTime implements source.Source. Clocks may run backwards, so it scans.
func (s *Source) SeekTime(_ context.Context, room, replica string, t time.Time) (history.Pos, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l, err := s.existing(room, replica)
	if err != nil {
		return 0, err
	}
	for i := l.index(l.expired + 1); i < len(l.records); i++ {
		if !time.Unix(0, l.records[i].Time).Before(t) {
			return l.records[i].Pos, nil
		}
	}
	return l.progress.Pos + 1, nil
}

// Mark implements source.Source.
func (s *Source) Mark(_ context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.rooms[room]; r != nil {
		if m := r.marks[key]; len(m.Value) > 0 && m.Version >= atLeast {
			s.read.Add(int64(len(m.Value)))
			return m, nil
		}
	}
	return source.Mark{}, nil
}

// BytesRead counts the payloads, values, cuts and marks returned so far.
func (s *Source) BytesRead() int64 { return s.read.Load() }

// index finds the first record at or after pos.
func (l *log) index(pos history.Pos) int {
	return sort.Search(len(l.records), func(i int) bool { return l.records[i].Pos >= pos })
}

func (l *log) checkpointsThrough(pos history.Pos) int {
	return sort.Search(len(l.checkpoints), func(i int) bool { return l.checkpoints[i].Pos > pos })
}

func (l *log) checkpoint(pos history.Pos) history.Checkpoint {
	if n := l.checkpointsThrough(pos); n > 0 {
		return l.checkpoints[n-1]
	}
	return history.Checkpoint{}
}

func (l *log) lostWithin(from, to history.Pos) []source.Missing {
	var lost []source.Missing
	for _, m := range l.missing {
		if m.From, m.To = max(m.From, from), min(m.To, to); m.From <= m.To {
			lost = append(lost, m)
		}
	}
	return lost
}

// lacking lists the parts of a range that are expired, lost or past the end.
func (l *log) lacking(want source.Range) []source.Missing {
	var lacking []source.Missing
	add := func(from, to history.Pos, reason source.Reason) {
		if from <= to {
			lacking = append(lacking, source.Missing{Range: source.Range{Replica: want.Replica, From: from, To: to}, Reason: reason})
		}
	}
	add(want.From, min(want.To, l.expired), source.Expired)
	lacking = append(lacking, l.lostWithin(max(want.From, l.expired+1), want.To)...)
	add(max(want.From, l.progress.Pos+1), want.To, source.Unflushed)
	return lacking
}

// spanAround returns the readable records next to pos within its multiple of size.
func (l *log) spanAround(pos, size history.Pos) history.Span {
	from := (pos-1)/size*size + 1
	return l.spanWithin(pos, from, from+size-1)
}

// spanWithin returns the readable records next to pos within a range.
func (l *log) spanWithin(pos, from, to history.Pos) history.Span {
	from, to = max(from, l.expired+1), min(to, l.progress.Pos)
	for _, m := range l.lostWithin(from, to) {
		if m.To < pos {
			from = max(from, m.To+1)
		} else {
			to = min(to, m.From-1)
		}
	}
	first, end := l.index(from), l.index(to)+1
	span := history.Span{
		Gap: uint64(from - 1), Prev: l.chainBefore(first), Chain: l.chains[end-1],
		Records:     slices.Clip(l.records[first:end]),
		Checkpoints: slices.Clip(l.checkpoints[l.checkpointsThrough(from-1):l.checkpointsThrough(to)]),
	}
	if first > 0 {
		span.Gap -= uint64(l.records[first-1].Pos)
	}
	return span
}

func weigh(span *history.Span) int64 {
	size := 0
	for i := range span.Records {
		r := &span.Records[i]
		size += len(r.Payload)
		for _, c := range r.Changes {
			size += len(c.Key) + len(c.After)
		}
	}
	return int64(size)
}
