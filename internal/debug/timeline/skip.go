package timeline

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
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
		blocks, stored := l.Room.src.(block.Source)
		for step, workers, begun := history.Pos(firstRead*4), 1, false; to >= from; begun = true {
			var parts []source.Range
			var err error
			if keys, floor := sought(); begun && stored && len(keys) <= skipKeys && to > max(floor, from) {
				floor = max(floor, from, to-min(to, skipSegment*history.Pos(workers)))
				parts, err = l.naming(blocks, slices.Sorted(slices.Values(keys)), floor+1, to)
				to, step, workers = floor, firstRead*4, min(2*workers, skipWorkers)
			} else {
				parts = []source.Range{{From: to + 1 - min(step, to+1-from), To: to}}
				to, step = parts[0].From-1, min(4*step, skipSegment*skipWorkers/2)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, part := range slices.Backward(parts) {
				for e, err := range l.Backward(part.From, part.To) {
					if !yield(e, err) || err != nil {
						return
					}
				}
			}
		}
	}
}

// naming lists, in order, the parts of a range outside which no record names one of the keys.
func (l *Log) naming(blocks block.Source, keys []string, from, to history.Pos) (parts []source.Range, err error) {
	found := make([][]source.Range, (to-from)/skipSegment+1)
	var group errgroup.Group
	for i := range found {
		first := from + history.Pos(i)*skipSegment
		segment := source.Range{Replica: l.Replica, From: first, To: min(first+skipSegment-1, to)}
		group.Go(func() (err error) {
			search := fmt.Sprintf("%d %d %q", segment.From, segment.To, keys) // every pair that the log is in makes the same
			found[i], err = l.skips.Get(search, func() ([]source.Range, error) { return l.namingIn(blocks, keys, segment) })
			return err
		})
	}
	err = group.Wait()
	all := slices.Concat(found...)
	slices.SortFunc(all, func(x, y source.Range) int { return cmp.Compare(x.From, y.From) })
	for _, r := range all {
		if last := len(parts) - 1; last >= 0 && r.From <= parts[last].To+1 {
			parts[last].To = max(parts[last].To, r.To)
		} else {
			parts = append(parts, r)
		}
	}
	return parts, err
}

func (l *Log) namingIn(blocks block.Source, keys []string, r source.Range) (parts []source.Range, err error) {
	for r.From <= r.To {
		encoded, err := blocks.Blocks(l.Room.ctx, l.Room.Name, r)
		if err != nil {
			return nil, err
		}
		var extents []block.Extent
		for _, raw := range encoded {
			b, err := block.Open(raw)
			if err != nil {
				return nil, err
			}
			names := b.MayName(keys)
			for _, e := range b.Extents {
				if e.Replica != l.Replica || e.First > r.To || e.Last < r.From {
					continue
				}
				if extents = append(extents, e); names {
					parts = append(parts, source.Range{From: max(e.First, r.From), To: min(e.Last, r.To)})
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
			return nil, l.lost(r.From, r.To)
		}
	}
	return parts, nil
}
