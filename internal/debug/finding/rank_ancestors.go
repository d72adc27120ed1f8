package finding

import (
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
)

// anyOriginal finds a first application of a duplicate's event, on its own lineage if it can, or nothing.
func (r *ranking) anyOriginal(found *Finding) (history.Place, error) {
	at, err := r.Original(found)
	for _, e := range r.endsInOrder() {
		if at.Replica != "" || err != nil {
			break
		}
		at, err = facts.Locate(e.Life, found.ID, e.Pos)
		if slices.ContainsFunc(r.Repeats, func(repeat *judge.Split) bool { return repeat.Shown() == at }) {
			at = history.Place{}
		}
	}
	if r.Extent.HasExpired(at) {
		return history.Place{}, err
	}
	return at, err
}

func (r *ranking) endsInOrder() []*facts.End {
	return slices.SortedFunc(slices.Values(r.Extent.Ends), func(x, y *facts.End) int { return judge.ComparePlaces(x.Place(), y.Place()) })
}

// ancestorsOfRepeat returns the known ancestors of an event that is on record only as a repeat. Other repeats may give their parents.
func (r *ranking) ancestorsOfRepeat(at history.Place) (*history.Cut, error) {
	cut, rest := history.NewCut(r.Origins), slices.Clone(r.Repeats)
	for places := []history.Place{at}; len(places) > 0; {
		for _, at := range places {
			e, err := r.Retained(at)
			if err != nil {
				return nil, err
			} else if e != nil {
				facts.MentionParents(cut, e)
			}
		}
		places = nil
		rest = slices.DeleteFunc(rest, func(repeat *judge.Split) bool {
			isAncestor := cut.Reaches(r.Origins.Dot(repeat.ID))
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
	*facts.Facts
	ends []*facts.End
	held *history.Cut // by any of them
	near history.Pos
}

// gatherAncestors returns a cut that holds all the ancestors of each of its events and of the one at a place, and not that one.
func (r *ranking) gatherAncestors(at history.Place) (*history.Cut, error) {
	e, err := r.Extent.Entry(at)
	if err != nil {
		return nil, err
	}
	g := genealogy{Facts: r.Facts, held: history.NewCut(r.Origins), near: at.Pos, ends: r.endsInOrder()}
	for _, end := range g.ends {
		cut, err := r.CutOf(end)
		if err != nil {
			return nil, err
		}
		g.held = g.held.Union(cut)
	}
	cut, err := facts.CutBefore(e, at.Pos-1)
	if err == nil {
		cut, err = g.fill(cut, true)
	}
	if err != nil || !cut.Reaches(e.Dot) {
		return cut, err
	}
	// It came after a descendant. So go back to before that, and add its ancestors one by one.
	life, cut := r.Extent.At(at), history.NewCut(r.Origins)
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
	facts.MentionParents(cut, e)
	return g.fill(cut, false)
}

// fill adds a cut's holes to it, and their ancestors. In bulk, it adds with each all that its donor had applied before.
func (g *genealogy) fill(cut *history.Cut, bulk bool) (*history.Cut, error) {
	for {
		var lacking []history.ID
		cut = cut.Union(cut.Filled().Without(g.held))
		for first, last := range cut.Holes() {
			lacking = append(lacking, g.Origins.ID(history.Dot{Origin: first.Origin, Seq: last}))
		}
		if len(lacking) == 0 {
			return cut, nil
		}
		slices.SortFunc(lacking, history.ID.Compare)
		for _, id := range lacking {
			dot := g.Origins.Dot(id)
			if cut.Has(dot) {
				continue
			}
			donor := g.ends[slices.IndexFunc(g.ends, func(e *facts.End) bool { return e.Cut.Has(dot) })]
			if earlier := within(donor, cut, dot); earlier != nil {
				cut = cut.Union(earlier)
				continue
			}
			at, err := facts.Locate(donor.Life, id, g.near)
			if err != nil {
				return nil, err
			} else if at.Replica == "" {
				cut.AddThrough(dot)
				continue
			}
			e, err := g.Extent.Entry(at)
			if err != nil {
				return nil, err
			}
			cut.Add(dot)
			facts.MentionParents(cut, e)
			if bulk {
				more, err := facts.CutBefore(e, at.Pos)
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
func within(e *facts.End, cut *history.Cut, dot history.Dot) *history.Cut {
	for back := uint64(history.DefaultInterval); back < cut.Size(); back *= 16 {
		if 16*back < cut.Size() {
			further, pos := e.Near(cut.Size() - 16*back)
			go further.Log.Checkpoint(pos) //nolint:errcheck // the next try asks again
		}
		life, pos := e.Near(cut.Size() - back)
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
