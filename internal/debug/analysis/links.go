package analysis

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// DoubtLinks reports whether the drifts that were found have changed any lineage.
func (a *Analysis) DoubtLinks() (bool, error) {
	var drifts []history.Place
	for _, found := range a.All {
		if found.Kind == judge.Drift && found.ID.Seq != 0 {
			drifts = append(drifts, found.Blamed)
		}
	}
	a.Book.Linked++
	changed, err := a.Extent.Doubt(drifts, a.Book.Linked)
	if !changed && err == nil {
		changed, err = a.doubtStarts()
	}
	if changed {
		a.Book.Links = a.Extent.Links()
	}
	return changed, err
}

// doubtStarts reports whether a split rests on the empty start of a log that turns out to have begun in a running room.
func (a *Analysis) doubtStarts() (changed bool, _ error) {
	if !slices.ContainsFunc(a.All, (*finding.Finding).RestsOnStart) {
		return false, nil
	}
	asked := map[*lineage.Life]bool{}
	for _, e := range a.Extent.Ends {
		root := e.Life.Root()
		if asked[root] || root.Blind() {
			continue
		}
		unseen, err := a.lackedPastTheRange(e)
		if err != nil {
			return false, err
		} else if e.Cut != nil && !lacksAFirstEvent(e.Cut) && unseen.Size() == 0 {
			continue
		}
		asked[root] = true
		occupied, err := a.occupied(root, unseen)
		if err != nil {
			return false, err
		}
		attached, err := a.Extent.DoubtStart(root, e.Cut, occupied, a.Book.Linked)
		if err != nil {
			return false, err
		}
		changed = changed || attached
	}
	return changed, nil
}

// lackedPastTheRange returns the origins' first events that a lineage's root never applies, and only hears of past the end of the range.
func (a *Analysis) lackedPastTheRange(e *facts.End) (*history.Cut, error) {
	root := e.Life.Root()
	if !a.EndsEarly() || e.Cut == nil || root.Stop == root.End {
		return history.NewCut(a.Origins), nil
	}
	lacked, err := root.LackedFirsts()
	if err != nil {
		return nil, err
	}
	return lacked.Without(e.Cut.Filled()), nil
}

// occupied reports whether a root seems to have skipped an event, and yet finds a value at its first use of that key, in the range or past it.
// The pass hasn't seen it skip the unseen events.
func (a *Analysis) occupied(root *lineage.Life, unseen *history.Cut) (bool, error) {
	a.foreseeSkips()
	skipped, err := a.Extent.KeysChangedBy(unseen, root)
	if err != nil {
		return false, err
	}
	found, differs := map[string]bool{}, map[string]bool{}
	note := func(into map[string]bool, at history.Place, keys []string) {
		if life := a.Extent.At(at); life != nil && life.Root() == root {
			for _, key := range keys {
				into[key] = true
			}
		}
	}
	for _, split := range a.All {
		for _, s := range split.Sightings {
			switch {
			case s.Kind == judge.Skip:
				if later, err := a.followsCapture(s.Split, root); err != nil {
					return false, err
				} else if !later {
					note(skipped, s.Shown(), s.Keys)
				}
			case s.Kind == judge.Drift && s.Left.Replica == "":
				note(found, s.Shown(), s.Keys)
			case s.Kind == judge.UnequalStart || s.Kind == judge.Earlier:
				note(differs, s.At[0], s.Keys)
				note(differs, s.At[1], s.Keys)
			}
		}
	}
	if whole, err := root.Whole(); whole || err != nil { // then any event that it lacks has the key
		return len(found)+len(differs) > 0, err
	}
	for key := range found {
		if skipped[key] {
			return true, nil
		}
	}
	written, err := root.ValuesFound(skipped, 0)
	return len(written) > 0, err
}

// followsCapture reports whether a skipped event is a child of one of a root's records, so that it can't precede its capture.
func (a *Analysis) followsCapture(skip *judge.Split, root *lineage.Life) (bool, error) {
	if life := a.Extent.At(skip.Shown()); life == nil || life.Root() != root || root.Start != timeline.Born {
		return false, nil
	}
	event, err := a.Retained(skip.At[1-skip.Side])
	if event == nil || event.Kind != history.Event || event.Dot != a.Origins.Dot(skip.ID) {
		return false, err
	}
	last, err := root.Last()
	return err == nil && slices.ContainsFunc(event.ParentDots, last.Cut.Has), err
}

func lacksAFirstEvent(cut *history.Cut) bool {
	for first := range cut.Holes() {
		if first.Seq == 1 {
			return true
		}
	}
	return false
}

// foreseenSkips is how many skipped events are read on a guess.
const foreseenSkips = 16

// foreseeSkips starts to read the first few skipped events.
func (a *Analysis) foreseeSkips() {
	left := foreseenSkips
	for _, found := range a.All {
		if found.Kind != judge.Skip || left == 0 {
			continue
		}
		at := found.At[1-found.Side]
		if life := a.Extent.At(at); life != nil {
			life.Log.Expect(at.Pos, at.Pos)
			left--
		}
	}
}
