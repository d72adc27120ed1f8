package lookup

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Merged lists can't be taken apart again, so an index can't be cut short when a late run has moved the end of its log.
// It goes back to a former directory instead: the last one, which a query may still be reading by, or the last
// before one of the log's newest breaks, since that is where a late run lands.

// keptBreaks is how many of those have a directory.
const keptBreaks = 2

func (x *Index) directories() []*Index { return append(slices.Clip(x.Former), x) }

// formerFor returns the directories to keep once the index has been extended through a position.
func (x *Index) formerFor(l *timeline.Log, through history.Pos) []*Index {
	if through == x.Through || x.Through == 0 {
		return x.Former
	}
	var kept []*Index
	all := x.directories()
	for i, f := range x.Former {
		if breaksAfter(l, f.Through, all[i+1].Through) {
			kept = append(kept, f)
		}
	}
	return append(kept[max(len(kept)-keptBreaks, 0):], x.Clone())
}

// Clone returns a copy of the directory, with no former ones and none of its lists loaded.
func (x *Index) Clone() *Index {
	clone := *x
	clone.Runs, clone.Former, clone.Ledger.Lists = slices.Clone(x.Runs), nil, nil
	for _, list := range x.Ledger.Lists {
		clone.Ledger.Lists = append(clone.Ledger.Lists, &List{From: list.From, Through: list.Through, Len: list.Len, Version: list.Version})
	}
	return &clone
}

// breaksAfter reports whether a run or a gap begins after one position, and not after another.
func breaksAfter(l *timeline.Log, from, to history.Pos) bool {
	isInside := func(pos history.Pos) bool { return from < pos && pos <= to }
	return slices.ContainsFunc(l.Resumes, isInside) || slices.ContainsFunc(l.Seams, isInside) || len(l.Lacks(max(from, l.Expired)+1, to)) > 0
}

// Newest returns the newest directory that holds in a log which has changed after some position, or nil.
func (x *Index) Newest(l *timeline.Log, unchanged history.Pos) (*Index, error) {
	for _, each := range slices.Backward(x.directories()) {
		if each.Through <= unchanged {
			return each, nil
		} else if holds, err := l.Holds(each.Tie); err != nil {
			return nil, err
		} else if holds {
			return each, nil
		}
	}
	return nil, nil
}

// GoBack makes one of the index's directories its own, and deletes what only later ones name.
func (x *Index) GoBack(to *Index, shelf Shelf) {
	defer x.deleteUnused(x.stored(), shelf)
	earlier := x.Former[:slices.Index(x.directories(), to)]
	*x = *to
	x.Former = earlier
}
