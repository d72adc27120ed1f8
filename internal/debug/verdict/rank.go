package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/timeline"
)

// Splits are ranked by where the first replica, in order of name, applied their
// events; failing that by the second, and so on. No replica applies an event
// before its ancestors, so the first split in this order has no other among its
// ancestors. And the order depends on the logs alone.

// placeKey names an event in one life.
type placeKey struct {
	id   history.ID
	life *timeline.Life
}

// earliest returns the first finding of any thread that passes a filter, last
// after those that led the search to it.
func (in *inquiry) earliest(want filter) (path []*lead, err error) {
	firsts := make([][]*examine.Finding, len(in.threads))
	err = in.eachThread(func(t *thread) (err error) {
		firsts[slices.Index(in.threads, t)], err = t.find(want, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	var best *lead
	for i, t := range in.threads {
		if in.remember(t, firsts[i]); best == nil && len(firsts[i]) > 0 {
			best = &lead{firsts[i][0], t}
		}
	}
	// Anything that comes before the best so far, in any thread's order, may be its ancestor.
	// A skipped event ranks differently on different replicas, which can make the order circular.
	beaten := map[*examine.Finding]bool{}
	for improved := best != nil; improved; {
		improved = false
		for i, t := range in.threads {
			if len(firsts[i]) == 0 {
				continue
			}
			through, err := in.place(best, t.Lives[0])
			if err != nil {
				return nil, err
			}
			rivals := firsts[i]
			if first := rivals[0].Rank.Pos; through < first {
				continue
			} else if through > first { // a life that never comes to the best may have its ancestors anywhere
				if rivals, err = t.find(want, through); err != nil {
					return nil, err
				}
			}
			for _, f := range rivals {
				order, err := in.compare(&lead{f, t}, best)
				if err != nil {
					return nil, err
				}
				if order < 0 && !beaten[f] {
					beaten[best.Finding], path = true, append(path, best)
					best, improved = &lead{f, t}, true
					break
				}
			}
		}
	}
	if best == nil {
		return nil, nil
	}
	return append(path, best), nil
}

// remember saves looking up the positions that findings already give.
func (in *inquiry) remember(t *thread, findings []*examine.Finding) {
	for _, f := range findings {
		if f.ID.Seq > 0 && (f.After.Seq == 0 && (f.Kind != examine.Drift || f.At[0] > 0) || f.Kind == examine.Duplicate) {
			in.ranks[placeKey{f.ID, t.Lives[0]}] = f.Rank.Pos
		}
		for side, life := range t.Lives {
			if f.Kind == examine.Duplicate && side == f.Side && f.Since > life.Base {
				in.places[placeKey{f.ID, life}] = f.Since
			}
			if f.After.Seq == 0 && f.ID.Seq > 0 && f.At[side] > life.Base && f.Kind != examine.Duplicate && f.Kind != examine.Drift {
				in.places[placeKey{f.ID, life}] = f.At[side]
			}
			if f.WithAt[side] > life.Base {
				in.places[placeKey{f.With, life}] = f.WithAt[side]
			}
		}
	}
}

func (in *inquiry) compare(x, y *lead) (int, error) {
	sameEvent := x.ID.Seq > 0 && x.ID == y.ID && x.Kind != examine.Drift && y.Kind != examine.Drift
	for _, l := range in.extent.logs {
		for _, life := range l.lives {
			if sameEvent {
				break
			}
			here, err := in.place(x, life)
			if err != nil {
				return 0, err
			}
			there, err := in.place(y, life)
			if here != there || err != nil {
				return cmp.Compare(here, there), err
			}
			// Within one position, each thread orders skips as its own other side applied them.
			together := x.thread == y.thread && (x.Kind != examine.Skipped || y.Kind != examine.Skipped)
			if together && x.thread.Lives[0] == life && x.Rank != y.Rank && here != history.MaxPos {
				return x.Rank.Compare(y.Rank), nil
			}
		}
	}
	return cmp.Or(cmp.Compare(x.Kind, y.Kind), x.ID.Compare(y.ID), cmp.Compare(x.secondHand(), y.secondHand()), cmp.Compare(x.life().Log.Replica, y.life().Log.Replica),
		cmp.Compare(slices.Index(in.threads, x.thread), slices.Index(in.threads, y.thread)), x.Compare(y.Finding)), nil
}

// secondHand is 1 for a skip that came in a snapshot, which ranks after the same skip where it happened.
func (l *lead) secondHand() int {
	base, err := l.life().First() // the examination has read it
	if err == nil && l.Kind == examine.Skipped && base.Cut.Reaches(base.Cut.Origins().Dot(l.ID)) {
		return 1
	}
	return 0
}

// place is where a lead falls in a life, or history.MaxPos if the life never comes to it.
func (in *inquiry) place(l *lead, life *timeline.Life) (history.Pos, error) {
	if l.Kind == examine.Drift && life != l.life() && life.Replaced && (l.At[0] == 0 || l.After.Seq > 0 || l.ID.Seq == 0) {
		// It follows all that its replica had applied, so a life that ends short of that never comes to it.
		own, err := l.life().Log.ProgressAt(l.At[l.Side] - 1)
		last, lastErr := life.Last()
		if err = cmp.Or(err, lastErr); err != nil || !last.Cut.Filled().Contains(own.Cut) {
			return history.MaxPos, err
		}
	}
	if life == l.thread.Lives[0] {
		return l.Rank.Pos, nil
	}
	if l.Kind == examine.Opening {
		start, _, _, err := l.thread.Bounds()
		if err != nil {
			return 0, err
		}
		pos, found, err := life.LastInside(start, l.Rank.Pos)
		if !found {
			return history.MaxPos, err
		}
		return pos + 1, err
	}
	if l.Kind == examine.Drift && (l.After.Seq > 0 || l.ID.Seq == 0) {
		return l.placeAfterOwnPast(life)
	}
	id, offset := l.ID, history.Pos(0)
	if l.Kind != examine.Duplicate && (l.After.Seq > 0 || id.Seq == 0) {
		if id = l.After; l.Kind != examine.Skipped {
			offset = 1
		}
	}
	if id.Seq == 0 {
		return life.Base, nil
	}
	key := placeKey{id, life}
	if in.ranks[key] == 0 && in.places[key] == 0 {
		pos, found, err := life.Locate(id, l.Rank.Pos, true)
		if in.ranks[key] = pos; !found || err != nil {
			in.ranks[key] = history.MaxPos
			return history.MaxPos, err
		}
	}
	return min(cmp.Or(in.places[key], in.ranks[key])+offset, history.MaxPos), nil
}

// placeAfterOwnPast places a drift that a check or a repeat found: it follows all that its replica had applied by then.
func (l *lead) placeAfterOwnPast(life *timeline.Life) (history.Pos, error) {
	if life == l.life() {
		return l.At[l.Side], nil
	}
	own, err := l.life().Log.ProgressAt(l.At[l.Side] - 1)
	if err != nil {
		return 0, err
	}
	last, err := life.Last()
	if err != nil {
		return 0, err
	}
	pos, _, err := life.LastInside(own.Cut.Intersect(last.Cut), l.Rank.Pos)
	return pos + 1, err
}

// positions says where each replica first applied an event, given where the lead's own pair did.
func (in *inquiry) positions(l *lead, id history.ID, at [2]history.Pos) (map[string]history.Pos, error) {
	positions := map[string]history.Pos{}
	for _, log := range in.extent.logs {
		if side := slices.Index(l.thread.logs[:], log); side >= 0 && at[side] > 0 && at[side] != l.thread.Lives[side].Base {
			positions[log.Replica] = at[side]
			continue
		} else if side == l.Side && l.Kind == examine.Skipped {
			continue
		}
		for _, life := range log.lives {
			pos, found := in.places[placeKey{id, life}]
			if !found {
				var err error
				if pos, found, err = life.Locate(id, l.Rank.Pos, false); err != nil {
					return nil, err
				}
			}
			if found && pos > life.Base {
				positions[log.Replica] = pos
				break
			}
		}
	}
	return positions, nil
}
