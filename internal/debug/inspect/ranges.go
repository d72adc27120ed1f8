package inspect

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Range is the history between two bounds.
type Range struct{ Since, Until timeline.Bound }

// WholeRanges returns the parts of a range that lie around its missing ones
// and that every log holds whole: the first few, and the last.
func WholeRanges(logs []*timeline.Log, asked Range, missing []source.Missing) []Range {
	const most = 4
	missing = slices.SortedFunc(slices.Values(missing), func(x, y source.Missing) int { return cmp.Compare(x.From, y.From) })
	var ranges []Range
	var left *source.Missing // of those passed, the one that ends last
	for i := range missing {
		if len(ranges) < most-1 {
			ranges = appendWhole(ranges, logs, asked, left, &missing[i])
		}
		if missing[i].To == 0 {
			return ranges
		}
		if left == nil || missing[i].To > left.To {
			left = &missing[i]
		}
	}
	return appendWhole(ranges, logs, asked, left, nil)
}

// appendWhole appends the range between two missing ones, either of which may
// be nil. Replicas apply events in different orders, so one's cut at the edge
// of its gap can reach into another's gap. The ends move inward until none does.
func appendWhole(ranges []Range, logs []*timeline.Log, r Range, left, right *source.Missing) []Range {
	for margin := history.Pos(0); margin <= 1<<20; margin = max(1, 2*margin) {
		if left != nil {
			r.Since = timeline.Bound{Replica: left.Replica, Pos: left.To + 1 + margin}
		}
		if right != nil {
			if right.From <= 1+margin {
				break
			}
			r.Until = timeline.Bound{Replica: right.Replica, Pos: right.From - 1 - margin}
		}
		whole, empty := probe(logs, r)
		if empty {
			break
		}
		if whole {
			return append(ranges, r)
		}
	}
	return ranges
}

func probe(logs []*timeline.Log, r Range) (whole, empty bool) {
	whole = true
	for _, log := range logs {
		from, to, err := log.Extent(r.Since, r.Until)
		if err != nil || from > to && (log.Replica == r.Since.Replica || log.Replica == r.Until.Replica) {
			return false, true
		}
		whole = whole && len(log.Lacks(from, to)) == 0
	}
	return whole, false
}
