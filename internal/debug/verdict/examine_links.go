package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// doubtLinks reports whether the drifts that were found have changed any lineage.
func (f *findings) doubtLinks() (bool, error) {
	var drifts []history.Place
	for _, found := range f.all {
		if found.Kind == judge.Drift && found.ID.Seq != 0 {
			drifts = append(drifts, found.blamed)
		}
	}
	f.book.Linked++
	changed, err := f.extent.Doubt(drifts, f.book.Linked)
	if !changed && err == nil {
		changed, err = f.doubtStarts()
	}
	if changed {
		f.book.Links = f.extent.Links()
	}
	return changed, err
}

// doubtStarts reports whether a split rests on the empty start of a log that turns out to have begun in a running room.
func (f *findings) doubtStarts() (changed bool, _ error) {
	if !slices.ContainsFunc(f.all, (*finding).restsOnStart) {
		return false, nil
	}
	asked := map[*lineage.Life]bool{}
	for _, e := range f.extent.ends {
		root := e.life.Root()
		if asked[root] || root.Blind() {
			continue
		}
		unseen, err := f.lackedPastTheRange(e)
		if err != nil {
			return false, err
		} else if e.cut != nil && !lacksAFirstEvent(e.cut) && unseen.Size() == 0 {
			continue
		}
		asked[root] = true
		occupied, err := f.occupied(root, unseen)
		if err != nil {
			return false, err
		}
		attached, err := f.extent.DoubtStart(root, e.cut, occupied, f.book.Linked)
		if err != nil {
			return false, err
		}
		changed = changed || attached
	}
	return changed, nil
}

// lackedPastTheRange returns the origins' first events that a lineage's root never applies, and only hears of past the end of the range.
func (f *facts) lackedPastTheRange(e *end) (*history.Cut, error) {
	root := e.life.Root()
	if !f.endsEarly() || e.cut == nil || root.Stop == root.End {
		return history.NewCut(f.origins), nil
	}
	lacked, err := root.LackedFirsts()
	if err != nil {
		return nil, err
	}
	return lacked.Without(e.cut.Filled()), nil
}

// occupied reports whether a root seems to have skipped an event, and yet finds a value at its first use of that key, in the range or past it.
// The pass hasn't seen it skip the unseen events.
func (f *findings) occupied(root *lineage.Life, unseen *history.Cut) (bool, error) {
	f.foreseeSkips()
	skipped, err := f.extent.KeysChangedBy(unseen, root)
	if err != nil {
		return false, err
	}
	found, differs := map[string]bool{}, map[string]bool{}
	note := func(into map[string]bool, at history.Place, keys []string) {
		if life := f.extent.At(at); life != nil && life.Root() == root {
			for _, key := range keys {
				into[key] = true
			}
		}
	}
	for _, split := range f.all {
		for _, s := range split.sightings {
			switch {
			case s.Kind == judge.Skip:
				if later, err := f.followsCapture(s.Split, root); err != nil {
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
func (f *facts) followsCapture(skip *judge.Split, root *lineage.Life) (bool, error) {
	if life := f.extent.At(skip.Shown()); life == nil || life.Root() != root || root.Start != timeline.Born {
		return false, nil
	}
	event, err := f.retained(skip.At[1-skip.Side])
	if event == nil || event.Kind != history.Event || event.Dot != f.origins.Dot(skip.ID) {
		return false, err
	}
	last, err := root.Last()
	return err == nil && slices.ContainsFunc(event.ParentDots, last.Cut.Has), err
}

func (found *finding) restsOnStart() bool {
	switch found.Kind { //nolint:exhaustive // any other may
	case judge.Duplicate, judge.Order, judge.Content, judge.Disputed:
		return false
	case judge.Drift:
		return found.Left.Replica == ""
	}
	return true
}

func lacksAFirstEvent(cut *history.Cut) bool {
	for first := range cut.Holes() {
		if first.Seq == 1 {
			return true
		}
	}
	return false
}
