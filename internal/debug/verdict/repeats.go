package verdict

import (
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// withLateRepeats yields the incidents between two lineages and then, by what has become known of those, the lateRepeats.
func (f *findings) withLateRepeats(closed []*judge.Incident, known map[identity]*finding) iter.Seq2[*judge.Incident, error] {
	return func(yield func(*judge.Incident, error) bool) {
		var repeats []*judge.Incident
		for _, incident := range closed {
			if incident.Unpaired {
				repeats = append(repeats, incident)
			} else if !yield(incident, nil) {
				return
			}
		}
		late, err := f.lateRepeats(repeats, known)
		if err != nil {
			yield(nil, err)
		}
		for _, incident := range late {
			if !yield(incident, nil) {
				return
			}
		}
	}
}

// lateRepeats holds each repeat that the judge made nothing of against the lineages in use that are behind.
// One that has the event and didn't repeat it differs there, whatever else it lacks.
func (f *findings) lateRepeats(repeats []*judge.Incident, known map[identity]*finding) (late []*judge.Incident, _ error) {
	// One that has left says nothing of whether it lasts.
	settles := func(s sighting) bool { return s.incident.Healed() || f.owners(s.incident, 1-s.Side).inUse }
	places := map[history.ID][]history.Place{}
	for _, repeat := range repeats {
		places[repeat.Splits[0].ID] = append(places[repeat.Splits[0].ID], repeat.Splits[0].At[0])
	}
	for _, repeat := range repeats {
		split := repeat.Splits[0]
		dot := f.origins.Dot(split.ID)
		if found := known[identify(split)]; found != nil && slices.ContainsFunc(found.sightings, settles) || f.extent.until != nil && !f.extent.until.Has(dot) {
			continue
		}
		right, err := f.withoutRepeat(dot, places[split.ID])
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(f.extent.ends) && right != nil; i++ {
			wrong := f.extent.ends[i]
			if wrong.life.Root().FollowsGap() || !wrong.life.Through(wrong.pos, split.At[0]) {
				continue
			}
			cut, err := f.cutOf(wrong)
			if err != nil {
				return nil, err
			} else if !right.cut.Filled().Contains(cut) {
				sides := [2]history.Place{wrong.life.Place(wrong.stop()), right.life.Place(right.stop())}
				late = append(late, &judge.Incident{Splits: repeat.Splits, Damage: repeat.Damage, Sides: sides, Ended: [2]bool{true, true}})
			}
		}
	}
	return late, nil
}

// withoutRepeat returns a lineage in use that has a record of an event and none of its repeats, or nil.
func (f *findings) withoutRepeat(dot history.Dot, repeats []history.Place) (*end, error) {
	for _, e := range f.inUse {
		root := e.life.Root()
		if root.FollowsGap() || slices.ContainsFunc(repeats, func(at history.Place) bool { return e.life.Through(e.stop(), at) }) {
			continue
		}
		first, err := root.First()
		if err != nil {
			return nil, err
		}
		if cut, err := f.cutOf(e); err != nil || cut.Has(dot) && !first.Cut.Has(dot) {
			return e, err
		}
	}
	return nil, nil
}
