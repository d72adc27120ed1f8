package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/timeline"
)

// gather adds the incidents that a snapshot keeps in pages, and keeps those between compared lineages.
func (in *inquiry) gather(from *marks.Snapshot, tally pass.Tally, cuts map[history.Place]*history.Cut) (*findings, error) {
	closed := tally.Closed
	if from != nil {
		paged, err := in.book.Incidents(in.ctx, from.Pages)
		if closed = append(paged, closed...); err != nil {
			return nil, err
		}
	}
	f := &findings{inquiry: in, gauges: tally.Gauges, bySplit: map[*judge.Split]*finding{}, endsOf: map[*lineage.Life][]*end{}, below: map[*lineage.Life]owners{}}
	for _, e := range in.extent.ends {
		if f.endsOf[e.life], e.cut = append(f.endsOf[e.life], e), cmp.Or(cuts[e.place()], e.cut); e.inUse {
			f.inUse = append(f.inUse, e)
		}
		if root := e.life.Root(); slices.Contains(tally.Blind, root.Begins) || root.Start == timeline.AfterExpiry && root.Size > 0 {
			first, err := root.First()
			if err != nil {
				return nil, err
			}
			e.lost = first.Cut
		}
	}
	f.read, f.members = in.extent.readings(cuts), sync.OnceValues(in.extent.members)
	lateness, err := f.latenessOf(closed)
	if err != nil {
		return nil, err
	}
	known := map[identity]*finding{}
	var own []*judge.Incident // between two lives of one replica
	for incident, err := range f.withLateRepeats(closed, known) {
		if err != nil {
			return nil, err
		}
		x, y := f.owners(incident, 0), f.owners(incident, 1)
		if x.count == 0 || y.count == 0 || unwritten(incident.Sides[0]) || unwritten(incident.Sides[1]) {
			continue
		} else if x.count+y.count == 2 && x.replica == y.replica && len(in.States) == 0 {
			own = append(own, incident)
			continue
		}
		f.incidents = append(f.incidents, incident)
		for _, split := range incident.Splits {
			if split.Kind == judge.Rounding || f.premature(split, incident) {
				continue
			}
			if late, err := lateness.excuses(split, incident); err != nil {
				return nil, err
			} else if late {
				continue
			}
			shown := split
			if split, err = f.whereItArose(shown, incident); err != nil {
				return nil, err
			}
			id := identify(split)
			if known[id] == nil {
				known[id] = &finding{Split: split}
				f.all = append(f.all, known[id])
			}
			found := known[id]
			if found.sightings, f.bySplit[shown] = append(found.sightings, sighting{split, incident, split.Side}), found; compareSightings(split, found.Split) < 0 {
				found.Split = split
			}
		}
	}
	f.completeRepeats(closed, known)
	slices.SortFunc(f.all, func(x, y *finding) int { return cmp.Or(x.Compare(y.Split), compareSightings(x.Split, y.Split)) })
	for _, incident := range own {
		for _, split := range incident.Splits {
			if found := known[identify(split)]; found != nil {
				found.private = append(found.private, sighting{split, incident, split.Side})
			}
		}
	}
	f.blame()
	if err := cmp.Or(f.pollLoaders(), f.excuse()); err != nil {
		return nil, err
	}
	f.explainOwnHashesAtRestores()
	for _, found := range f.all {
		if found.isAside() {
			continue
		}
		found.cause = cmp.Or(found.cause, f.trace(found))
		if found.causesItself() { // as two loaders' drifts may, if each lies past the other's snapshot
			found.cause = nil
		}
		if found.cause != nil {
			found.cause.effects = append(found.cause.effects, found)
		}
	}
	f.all = slices.DeleteFunc(f.all, (*finding).isAside)
	f.hidden = slices.DeleteFunc(slices.Clone(f.all), func(found *finding) bool { return found.Kind != judge.Drift || len(found.Keys) > 0 })
	f.older = slices.DeleteFunc(slices.Clone(f.all), func(found *finding) bool { return found.Kind != judge.Earlier || found.Side == judge.Neither })
	f.keepUnequalEnds()
	return f, nil
}

// premature reports whether only the end of a lineage shows a split, though its log runs into a gap and the range goes on past that.
func (f *findings) premature(split *judge.Split, incident *judge.Incident) bool {
	cutShort := func(side int) bool {
		return f.cutShort(incident.Sides[side]) && !slices.ContainsFunc(f.extent.ends, func(e *end) bool { return f.holds(e, incident, side) && !f.cutShort(e.place()) })
	}
	if split.Kind == judge.Skip {
		return cutShort(split.Side)
	}
	return split.Lacking[0] && cutShort(0) || split.Lacking[1] && cutShort(1)
}
