package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/report"
)

// Nearly all of a query's replays look for splits past the sweeper's last state. But if the book has a split that
// lasts, and every lane had its event by then, a later one is neither the culprit nor the first that lasts.
// So such a query has the judge make haste, and goes over the tail again only if that turns out not to be so.

// mayHasten reports whether the book is likely to hold the answer, for a pass that stands at some places.
func (in *inquiry) mayHasten(places []history.Place) bool {
	if in.needsEverySplit {
		return false
	}
	early := func(at history.Place) bool { return at.Pos < in.lasting }
	return in.lasting > 0 && len(places) > 0 && !slices.ContainsFunc(places, early) && in.isOnRecord(places)
}

// isOnRecord reports whether each place of a frontier lies in a life. That before a log's opening restore doesn't.
func (in *inquiry) isOnRecord(places []history.Place) bool {
	return !slices.ContainsFunc(places, func(at history.Place) bool { return in.extent.At(at) == nil })
}

// hasteFrom returns the frontier of a pass that has just been bound, or nil if it makes no haste.
func (in *inquiry) hasteFrom(p *pass.Pass) *facts.Frontier {
	if !p.Hasty() {
		return nil
	}
	x, places := in.extent, p.Frontier()
	for _, at := range places {
		x.At(at).Log.Approach(at.Pos)
	}
	return &facts.Frontier{Places: places, Common: sync.OnceValues(func() (common *history.Cut, _ error) {
		for _, at := range places {
			cut, err := x.CutAt(at.Replica, at.Pos)
			if err != nil {
				return nil, err
			}
			common = cut.Intersect(cmp.Or(common, cut))
		}
		return common, nil
	})}
}

// settled reports whether the answer stands, whatever the judge has missed in its haste.
func (d *draft) settled() (settled bool, _ error) {
	if d.Frontier == nil {
		return true, nil
	}
	current, _, err := d.Ranking.SortOut()
	if err != nil {
		return false, err
	}
	blind := d.Extent.StartsBlind()
	for _, found := range d.contenders(current) {
		shown, abandoned := found.Shown(), slices.ContainsFunc(found.Sightings, func(s finding.Sighting) bool { return !s.Incident.Healed() })
		if abandoned && d.Damage.SeemsHealed(found) && d.HasUnsourced() { // it may live on there, which only a difference that haste misses would show
			return false, nil
		} else if blind && d.Damage.SeemsHealed(found) { // the last hashes, which haste doesn't compare, may put that in doubt
			return false, nil
		} else if d.GuessUnder(found) != nil { // any split may bear on who is named
			return false, nil
		} else if d.Healer.Healing(found) == report.HealingUnknown { // or show that it lasts
			return false, nil
		} else if found.Kind == judge.OwnDrift && found.Cause == nil { // or be the drift that the own hashes showed
			return false, nil
		}
		if !slices.ContainsFunc(d.Frontier.Places, func(at history.Place) bool { return shown == at || d.LeadsTo(shown, at) }) {
			continue
		}
		needs := history.NewCut(d.Origins)
		if found.Pivot().Seq == 0 {
			needs, err = d.Extent.CutAt(shown.Replica, shown.Pos)
		}
		for _, id := range []history.ID{found.ID, found.With} {
			if id.Seq != 0 {
				needs.Add(d.Origins.Dot(id))
			}
		}
		if common, failed := d.Frontier.Common(); err != nil || failed != nil || !common.Contains(needs) {
			return false, cmp.Or(err, failed)
		}
		if !settled {
			settled = !d.Damage.SeemsHealed(found) && !found.Lasts && found.Kind != judge.Unexplained // a later split may answer for that
		}
	}
	return settled, nil
}
