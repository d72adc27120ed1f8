package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/report"
)

// Nearly all of a query's replays look for splits past the sweeper's last state. But if the book has a split that
// lasts, and every lane had its event by then, a later one is neither the culprit nor the first that lasts.
// So such a query has the judge make haste, and goes over the tail again only if that turns out not to be so.

// frontier is where each lane's first event waited for a match when the judge began to make haste.
type frontier struct {
	places []history.Place
	common func() (*history.Cut, error) // the events that all had by then
}

// mayHasten reports whether the book is likely to hold the answer, for a pass that stands at some places.
func (in *inquiry) mayHasten(places []history.Place) bool {
	if in.needsEverySplit {
		return false
	}
	early := func(at history.Place) bool { return at.Pos < in.lasting || in.extent.At(at) == nil }
	return in.lasting > 0 && len(places) > 0 && !slices.ContainsFunc(places, early)
}

// hasteFrom returns the frontier of a pass that has just been bound, or nil if it makes no haste.
func (in *inquiry) hasteFrom(p *pass.Pass) *frontier {
	if !p.Hasty() {
		return nil
	}
	x, places := in.extent, p.Frontier()
	for _, at := range places {
		x.At(at).Log.Approach(at.Pos)
	}
	return &frontier{places, sync.OnceValues(func() (common *history.Cut, _ error) {
		for _, at := range places {
			cut, err := x.cutAt(at.Replica, at.Pos)
			if err != nil {
				return nil, err
			}
			common = cut.Intersect(cmp.Or(common, cut))
		}
		return common, nil
	})}
}

// settled reports whether the answer stands, whatever the judge has missed in its haste.
func (a *analysis) settled() (settled bool, _ error) {
	if a.frontier == nil {
		return true, nil
	}
	current, _, err := a.ranking.sortOut()
	if err != nil {
		return false, err
	}
	blind := a.extent.startsBlind()
	for _, found := range a.contenders(current) {
		shown, abandoned := found.Shown(), slices.ContainsFunc(found.sightings, func(s sighting) bool { return !s.incident.Healed() })
		if abandoned && a.damage.seemsHealed(found) && a.hasUnsourced() { // it may live on there, which only a difference that haste misses would show
			return false, nil
		} else if blind && a.damage.seemsHealed(found) { // the last hashes, which haste doesn't compare, may put that in doubt
			return false, nil
		} else if a.guessUnder(found) != nil { // any split may bear on who is named
			return false, nil
		} else if a.healer.healing(found) == report.HealingUnknown { // or show that it lasts
			return false, nil
		} else if found.Kind == judge.OwnDrift && found.cause == nil { // or be the drift that the own hashes showed
			return false, nil
		}
		if !slices.ContainsFunc(a.frontier.places, func(at history.Place) bool { return shown == at || a.leadsTo(shown, at) }) {
			continue
		}
		needs := history.NewCut(a.origins)
		if found.pivot().Seq == 0 {
			needs, err = a.extent.cutAt(shown.Replica, shown.Pos)
		}
		for _, id := range []history.ID{found.ID, found.With} {
			if id.Seq != 0 {
				needs.Add(a.origins.Dot(id))
			}
		}
		if common, failed := a.frontier.common(); err != nil || failed != nil || !common.Contains(needs) {
			return false, cmp.Or(err, failed)
		}
		if !settled {
			settled = !a.damage.seemsHealed(found) && !found.lasts && found.Kind != judge.Unexplained // a later split may answer for that
		}
	}
	return settled, nil
}
