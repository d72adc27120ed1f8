package timeline

import (
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/source"
)

const (
	skipSegment = 4 * longRead // positions that one goroutine looks through
	skipWorkers = 16
	skipKeys    = 16 // with more, most blocks would hold one
)

// BackwardFor is Backward for a search for keys that may lie far back. Now and
// then it asks which keys are still sought, and from which position on nothing
// else is, and passes over stored blocks that don't name any of them.
func (l *Log) BackwardFor(from, to history.Pos, sought func() (keys []string, floor history.Pos)) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for step := history.Pos(longRead); to >= from; {
			first := to + 1 - min(step, to+1-from)
			for e, err := range l.Backward(first, to) {
				if !yield(e, err) || err != nil {
					return
				}
			}
			keys, floor := sought()
			last, err := l.lastNaming(keys, max(floor, from), first-1)
			if err != nil {
				yield(nil, err)
				return
			}
			if to, step = last, min(4*step, skipSegment*skipWorkers/2); last < first-1 {
				step = firstRead * 4
			}
		}
	}
}

// lastNaming returns a position up to to after which no record names one of the keys, and at least floor.
func (l *Log) lastNaming(keys []string, floor, to history.Pos) (history.Pos, error) {
	blocks, stored := l.Room.src.(block.Source)
	for workers := 1; stored && len(keys) <= skipKeys && to > floor; workers = min(2*workers, skipWorkers) {
		found := make([]history.Pos, workers)
		var group errgroup.Group
		for i := 0; i < workers && to > floor; i++ {
			segment := source.Range{Replica: l.Replica, From: to + 1 - min(skipSegment, to-floor), To: to}
			group.Go(func() (err error) {
				found[i], err = l.lastNamingIn(blocks, keys, segment)
				return err
			})
			to = segment.From - 1
		}
		if err := group.Wait(); err != nil || slices.Max(found) > 0 {
			return slices.Max(found), err
		}
	}
	return to, nil
}

func (l *Log) lastNamingIn(blocks block.Source, keys []string, r source.Range) (last history.Pos, err error) {
	for r.From <= r.To {
		encoded, err := blocks.Blocks(l.Room.ctx, l.Room.Name, r)
		if err != nil {
			return 0, err
		}
		var extents []block.Extent
		for _, raw := range encoded {
			b, err := block.Open(raw)
			if err != nil {
				return 0, err
			}
			names := b.MayName(keys)
			for _, e := range b.Extents {
				if e.Replica != l.Replica || e.First > r.To || e.Last < r.From {
					continue
				}
				if extents = append(extents, e); names {
					last = max(last, min(e.Last, r.To))
				}
			}
		}
		slices.SortFunc(extents, func(x, y block.Extent) int { return int(x.First) - int(y.First) })
		from := r.From
		for _, e := range extents {
			if e.First <= r.From {
				r.From = max(r.From, e.Last+1)
			}
		}
		if r.From == from {
			return 0, l.lost(r.From, r.To)
		}
	}
	return last, nil
}
