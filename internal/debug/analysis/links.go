package analysis

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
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
		signs, err := a.signsOn(root, unseen)
		if err != nil {
			return false, err
		}
		occupied, err := a.Extent.WasOccupied(root, signs)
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

// signsOn gathers what the splits say of a root's start. The pass hasn't seen it skip the unseen events.
func (a *Analysis) signsOn(root *lineage.Life, unseen *history.Cut) (lineage.Signs, error) {
	a.foreseeSkips()
	signs := lineage.Signs{Unseen: unseen, Found: map[string]bool{}}
	isOnRoot := func(at history.Place) bool {
		life := a.Extent.At(at)
		return life != nil && life.Root() == root
	}
	for _, split := range a.All {
		for _, s := range split.Sightings {
			switch {
			case s.Kind == judge.Skip && isOnRoot(s.Shown()):
				event, err := a.Retained(s.At[1-s.Side])
				if err != nil {
					return signs, err
				} else if event != nil && event.Dot != a.Origins.Dot(s.ID) {
					event = nil
				}
				signs.Skips = append(signs.Skips, lineage.Skip{Event: event, Keys: s.Keys})
			case s.Kind == judge.Drift && s.Left.Replica == "" && isOnRoot(s.Shown()):
				for _, key := range s.Keys {
					signs.Found[key] = true
				}
			case s.Kind == judge.UnequalStart || s.Kind == judge.Earlier:
				signs.Differs = signs.Differs || len(s.Keys) > 0 && slices.ContainsFunc(s.At[:], isOnRoot)
			}
		}
	}
	return signs, nil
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
