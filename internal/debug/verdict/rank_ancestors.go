package verdict

import (
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// cutBefore returns a log's cut at a position, once it has heard of an event's parents.
func cutBefore(e *timeline.Entry, pos history.Pos) (*history.Cut, error) {
	progress, err := e.Log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	mentionParents(progress.Cut, e)
	return progress.Cut, nil
}

func mentionParents(cut *history.Cut, e *timeline.Entry) {
	cut.Mention(history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
	for _, parent := range e.ParentDots {
		cut.Mention(parent)
	}
}

// locate finds a lineage's first record of an event, or nothing if that isn't on record.
func locate(life *lineage.Life, id history.ID, hint history.Pos) (history.Place, error) {
	for last, through := life, history.Pos(history.MaxPos); life != nil; life, hint, through = life.Source, life.From.Pos, life.From.Pos {
		pos, has, err := life.Locate(id, hint, false)
		onRecord := pos > life.Base || life.Start == timeline.Born
		switch {
		case err != nil, has && pos <= through && onRecord:
			return life.Place(pos), err
		case !has && life == last:
			return history.Place{}, nil
		case !has || pos > through:
			dot := life.Log.Room.Origins.Dot(id)
			e, err := last.FirstSince(life.Place(through), last.End, func(d history.Dot) bool { return d == dot })
			if e == nil {
				return history.Place{}, err
			}
			return history.Place{Replica: e.Log.Replica, Pos: e.Pos}, nil
		}
	}
	return history.Place{}, nil
}

// anyOriginal finds a first application of a duplicate's event, on its own lineage if it can, or nothing.
func (r *ranking) anyOriginal(found *finding) (history.Place, error) {
	at, err := r.original(found)
	for _, e := range r.endsInOrder() {
		if at.Replica != "" || err != nil {
			break
		}
		at, err = locate(e.life, found.ID, e.pos)
		if slices.ContainsFunc(r.repeats, func(repeat *judge.Split) bool { return repeat.Shown() == at }) {
			at = history.Place{}
		}
	}
	if r.extent.expired(at) {
		return history.Place{}, err
	}
	return at, err
}

func (r *ranking) endsInOrder() []*end {
	return slices.SortedFunc(slices.Values(r.extent.ends), func(x, y *end) int { return judge.ComparePlaces(x.place(), y.place()) })
}

// ancestorsOfRepeat returns the known ancestors of an event that is on record only as a repeat. Other repeats may give their parents.
func (r *ranking) ancestorsOfRepeat(at history.Place) (*history.Cut, error) {
	cut, rest := history.NewCut(r.origins), slices.Clone(r.repeats)
	for places := []history.Place{at}; len(places) > 0; {
		for _, at := range places {
			e, err := r.retained(at)
			if err != nil {
				return nil, err
			} else if e != nil {
				mentionParents(cut, e)
			}
		}
		places = nil
		rest = slices.DeleteFunc(rest, func(repeat *judge.Split) bool {
			isAncestor := cut.Reaches(r.origins.Dot(repeat.ID))
			if isAncestor {
				places = append(places, repeat.Shown())
			}
			return isAncestor
		})
	}
	return cut.Filled(), nil
}

// genealogy is the compared lineages, in a fixed order, as a source of events' parents.
type genealogy struct {
	*facts
	ends []*end
	held *history.Cut // by any of them
	near history.Pos
}

// gatherAncestors returns a cut that holds all the ancestors of each of its events and of the one at a place, and not that one.
func (r *ranking) gatherAncestors(at history.Place) (*history.Cut, error) {
	e, err := r.extent.Entry(at)
	if err != nil {
		return nil, err
	}
	g := genealogy{facts: r.facts, held: history.NewCut(r.origins), near: at.Pos, ends: r.endsInOrder()}
	for _, end := range g.ends {
		cut, err := r.cutOf(end)
		if err != nil {
			return nil, err
		}
		g.held = g.held.Union(cut)
	}
	cut, err := cutBefore(e, at.Pos-1)
	if err == nil {
		cut, err = g.fill(cut, true)
	}
	if err != nil || !cut.Reaches(e.Dot) {
		return cut, err
	}
	// It came after a descendant. So go back to before that, and add its ancestors one by one.
	life, cut := r.extent.At(at), history.NewCut(r.origins)
	sort.Search(int(at.Pos-life.Base), func(i int) bool {
		progress, failed := e.Log.ProgressAt(life.Base + history.Pos(i))
		var filled *history.Cut
		if failed == nil {
			filled, failed = g.fill(progress.Cut, true)
		}
		if err = cmp.Or(err, failed); err != nil || filled.Reaches(e.Dot) {
			return true
		}
		cut = filled
		return false
	})
	if err != nil {
		return nil, err
	}
	mentionParents(cut, e)
	return g.fill(cut, false)
}

// fill adds a cut's holes to it, and their ancestors. In bulk, it adds with each all that its donor had applied before.
func (g *genealogy) fill(cut *history.Cut, bulk bool) (*history.Cut, error) {
	for {
		var lacking []history.ID
		cut = cut.Union(cut.Filled().Without(g.held))
		for first, last := range cut.Holes() {
			lacking = append(lacking, g.origins.ID(history.Dot{Origin: first.Origin, Seq: last}))
		}
		if len(lacking) == 0 {
			return cut, nil
		}
		slices.SortFunc(lacking, history.ID.Compare)
		for _, id := range lacking {
			dot := g.origins.Dot(id)
			if cut.Has(dot) {
				continue
			}
			donor := g.ends[slices.IndexFunc(g.ends, func(e *end) bool { return e.cut.Has(dot) })]
			if earlier := donor.within(cut, dot); earlier != nil {
				cut = cut.Union(earlier)
				continue
			}
			at, err := locate(donor.life, id, g.near)
			if err != nil {
				return nil, err
			} else if at.Replica == "" {
				cut.AddThrough(dot)
				continue
			}
			e, err := g.extent.Entry(at)
			if err != nil {
				return nil, err
			}
			cut.Add(dot)
			mentionParents(cut, e)
			if bulk {
				more, err := cutBefore(e, at.Pos)
				if err != nil {
					return nil, err
				}
				cut = cut.Union(more)
			}
			g.near = at.Pos
		}
	}
}

// within returns a lineage's cut at some checkpoint that has an event, and has heard of no more than another cut, or nil.
// Its ancestors are then that one's events or holes, so it fills old holes at once. To locate one from days ago takes long.
func (e *end) within(cut *history.Cut, dot history.Dot) *history.Cut {
	for back := uint64(history.DefaultInterval); back < cut.Size(); back *= 16 {
		if 16*back < cut.Size() {
			further, pos := e.near(cut.Size() - 16*back)
			go further.Log.Checkpoint(pos) //nolint:errcheck // the next try asks again
		}
		life, pos := e.near(cut.Size() - back)
		checkpoint, err := life.Log.Checkpoint(pos)
		if err != nil || checkpoint.Pos <= life.Base {
			return nil // the search meets any error again
		}
		earlier, err := history.ReadCut(cut.Origins(), checkpoint.Cut)
		if err != nil || !earlier.Has(dot) {
			return nil
		} else if cut.Filled().Contains(earlier.Filled()) {
			return earlier
		}
	}
	return nil
}
