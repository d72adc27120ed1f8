package examine

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// rank places an event in the stretch's causal order.
func (w *window) rank(it *item) (Rank, error) {
	i, onSide0 := w.onSide0(it.Dot)
	if it.role == lone && !onSide0 {
		if w.skips == nil {
			if err := w.rankSkips(); err != nil {
				return Rank{}, err
			}
		}
		return w.skips[it.Dot], nil
	}
	if w.irregular {
		if w.ranks == nil {
			w.sortCausally()
		}
		if rank, known := w.ranks[it.Dot]; known {
			return rank, nil
		}
	} else if onSide0 {
		return Rank{Pos: w.items[0][i].Pos, Sub: inTurn}, nil
	}
	pos, found, err := w.Lives[0].Locate(it.ID, w.From.From[0], true)
	if !found {
		pos = w.From.From[0] + 1
	}
	return Rank{Pos: pos, Sub: inTurn}, err
}

// rankSkips places the events that side 0 skipped just before the first of
// their descendants that it applied, in side 1's order. Side 0 may name one only
// much later, or never, if its children were skipped too.
func (w *window) rankSkips() error {
	skipped, err := w.skippedLines()
	if err != nil {
		return err
	}
	w.skips = map[history.Dot]Rank{}
	for _, it := range w.items[1] {
		if it.role == lone {
			w.skips[it.Dot] = Rank{}
		}
	}
	latest := map[history.Dot]history.Pos{}
	for _, it := range slices.Backward(skipped) {
		pos, named, err := w.Lives[0].Locate(it.ID, w.From.From[0], true)
		if err != nil {
			return err
		} else if !named {
			pos = history.MaxPos
		}
		if pos = min(pos, cmp.Or(latest[it.Dot], pos)); pos == history.MaxPos {
			if _, isLone := w.skips[it.Dot]; !isLone {
				continue // side 0 is only behind it
			}
			pos = w.From.From[0] + 1
		}
		w.skips[it.Dot] = Rank{Pos: pos, Sub: 1 + uint32(it.Pos%(inTurn/2))}
		for parent := range causes(it) {
			latest[parent] = min(pos, cmp.Or(latest[parent], pos))
		}
	}
	return nil
}

// skippedLines lists the window's events that side 0 skipped, and then those
// of their descendants that it lacks too and that side 1 applied soon after the window.
func (w *window) skippedLines() (skipped []*timeline.Entry, err error) {
	listed := map[history.Dot]bool{}
	for _, it := range w.items[1] {
		if it.role == lone {
			skipped, listed[it.Dot] = append(skipped, it.Entry), true
		}
	}
	last, err := w.Lives[0].Last()
	if err != nil {
		return nil, err
	}
	life, seen := w.Lives[1], w.items[1][len(w.items[1])-1].Pos
	for e, err := range life.Log.Scan(skipped[0].Pos+1, min(seen+DefaultWindow, life.End)) {
		if err != nil {
			return nil, err
		}
		if e.Kind != history.Event || listed[e.Dot] || last.Cut.Has(e.Dot) {
			continue
		}
		for parent := range causes(e) {
			if listed[parent] && !listed[e.Dot] {
				skipped, listed[e.Dot] = append(skipped, e), true
			}
		}
	}
	slices.SortFunc(skipped, func(x, y *timeline.Entry) int { return cmp.Compare(x.Pos, y.Pos) })
	return skipped, nil
}

// rankBefore places something that happened just before an item.
func (w *window) rankBefore(r ref) (Rank, error) {
	if it := w.item(r); it.role == lone || it.role < lone && it.place == inside {
		return w.rank(it) // after any ancestor that was moved up, and the kinds' order puts it before the event
	}
	if r.side == 0 {
		return Rank{Pos: w.item(r).Pos}, nil
	}
	if it := w.item(r); it.role == shared || it.role == prior {
		if pos, found, err := w.Lives[0].Locate(it.ID, w.From.From[0], false); found || err != nil {
			return Rank{Pos: pos, Sub: inTurn}, err
		}
	}
	// It has no place on side 0, so it follows all that its own side had applied.
	w.awaitRank(w.item(r))
	last, skip := w.From.From[0], Rank{}
	for _, it := range w.items[0] {
		if it.role == prior { // in side 1's snapshot
			last = max(last, it.Pos)
		}
	}
	for _, it := range w.items[1][:r.index] {
		switch w.awaitRank(&it); {
		case it.role == shared && it.place == inside:
			last = max(last, w.items[0][it.mate].Pos)
		case it.role == lone:
			rank, err := w.rank(&it)
			if skip = slices.MaxFunc([]Rank{skip, rank}, Rank.Compare); err != nil {
				return Rank{}, err
			}
		case it.role == shared:
			pos, _, err := w.Lives[0].Locate(it.ID, last, false)
			if last = max(last, pos); err != nil {
				return Rank{}, err
			}
		}
	}
	if skip.Pos > last {
		return Rank{Pos: skip.Pos, Sub: min(skip.Sub, inTurn-1) + 1}, nil
	}
	return Rank{Pos: last + 1}, nil
}

// awaitRank keeps a window from being saved while side 0 may yet come to one of side 1's events, and so rank it anew.
func (w *window) awaitRank(it *item) {
	if life := w.Lives[0]; it.role == beyond && !life.Replaced && life.Log.Tail == source.Live {
		w.Settled = false
	}
}

// sortCausally ranks the window's events by a depth-first walk of their parents.
func (w *window) sortCausally() {
	unranked := map[history.Dot]*item{}
	for side := range w.items {
		for i := range w.items[side] {
			if it := &w.items[side][i]; it.role == lone || side == 0 && it.role < repeat {
				unranked[it.Dot] = it
			}
		}
	}
	w.ranks = make(map[history.Dot]Rank, len(unranked))
	var next Rank
	var visit func(dot history.Dot) bool
	visit = func(dot history.Dot) bool {
		it := unranked[dot]
		if it == nil {
			return false
		}
		delete(unranked, dot)
		for parent := range causes(it.Entry) {
			visit(parent)
		}
		next.Sub++
		w.ranks[dot] = next
		return true
	}
	for _, it := range w.items[0] {
		if next = (Rank{Pos: it.Pos}); visit(it.Dot) {
			w.ranks[it.Dot] = Rank{Pos: it.Pos, Sub: inTurn}
		}
	}
}
