package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
)

// apart returns the last states of two replicas in use that a split still has apart, or nil.
// They needn't be the two that showed it, since a wrong state may live on only in a copy.
func (d *draft) apart(c *report.Culprit) ([]history.Place, error) {
	if c == nil || c.Healed == report.Healed {
		return nil, nil
	}
	repeat, err := d.repeatsCut(c)
	if err != nil {
		return nil, err
	}
	var best []history.Place
	merit, useless := -1, map[[2]*facts.End]bool{}
	for _, incident := range d.Incidents {
		if incident.Healed() {
			continue
		}
		var sides []*facts.End
		own := 0
		for side := range incident.Sides {
			for _, replica := range []string{c.Evidence.Pair[0], c.Evidence.Pair[1], ""} {
				i := slices.IndexFunc(d.InUse, func(e *facts.End) bool {
					if replica != "" && e.Life.Begins.Replica != replica {
						return false
					}
					return d.Holds(e, incident, side) && (repeat == nil || e.Cut.Filled().Contains(repeat))
				})
				if i >= 0 {
					sides, own = append(sides, d.InUse[i]), own+facts.Count(replica != "")
					break
				}
			}
		}
		if slices.ContainsFunc(incident.Damage, func(key string) bool { _, named := slices.BinarySearch(c.Keys, key); return named }) {
			own += 3
		}
		if len(sides) < 2 || sides[0].Life.Log == sides[1].Life.Log || own <= merit || useless[[2]*facts.End(sides)] {
			continue
		}
		if shows, err := d.showsBetween(c, sides); err != nil {
			return nil, err
		} else if !shows {
			useless[[2]*facts.End(sides)] = true
		} else {
			best, merit = []history.Place{sides[0].Place(), sides[1].Place()}, own
		}
	}
	if len(best) == 2 && (best[0].Replica == c.Evidence.Pair[1] || best[1].Replica == c.Evidence.Pair[0]) {
		slices.Reverse(best)
	}
	return best, nil
}

// showsBetween reports whether two lineages can be seen to differ by a split on the events that both have.
func (d *draft) showsBetween(c *report.Culprit, pair []*facts.End) (bool, error) {
	if err := d.LearnCuts(pair); err != nil {
		return false, err
	}
	common := pair[0].Cut.Filled().Intersect(pair[1].Cut.Filled())
	if d.Extent.Until != nil {
		common = common.Intersect(d.Extent.Until)
	}
	for _, id := range []*history.ID{c.ID, c.With} {
		if id != nil && !common.Has(d.Origins.Dot(*id)) {
			return false, nil
		}
	}
	replica := c.Replica
	if c.Cause == "restore" { // it may convict no replica
		replica = c.Evidence.Pair[1]
	}
	at := history.Place{Replica: replica, Pos: c.Positions[replica]}
	life := d.Extent.At(at)
	ofOneRecord := c.Kind == report.Misapplied || c.Kind == report.Drift
	if !ofOneRecord || life == nil || at.Pos < life.FirstRecord() {
		return true, nil
	}
	if c.Cause == "restore" { // it lies where its cut does
		if cut, err := d.Extent.CutAt(at.Replica, at.Pos); err != nil || !common.Contains(cut) {
			return false, err
		}
	}
	if given, err := givenWithin(life, at.Pos, c.Keys, common); !given || err != nil {
		return false, err
	}
	return untouchedOutside(life, at.Pos, c.Keys, common)
}

// givenWithin reports whether the first record from a position on that gives some keys lies in a cut, if it is near. A check may give only a hash.
func givenWithin(life *lineage.Life, pos history.Pos, keys []string, cut *history.Cut) (bool, error) {
	for e, err := range life.Log.Scan(pos, min(pos+facts.LastRecords, life.End)) {
		if err != nil {
			return false, err
		}
		listsTheState := e.Kind != history.Event && e.Extra.Listed
		givesThemItself := e.Pos == pos && e.Kind != history.Check
		if listsTheState || givesThemItself {
			return true, nil
		} else if e.Kind == history.Event && facts.Touches(e, keys) {
			return cut.Has(e.Dot), nil
		}
	}
	return true, nil
}

// untouchedOutside reports whether no event outside a cut came to some keys before a wrong record did. No replay can stand in for that one.
func untouchedOutside(life *lineage.Life, pos history.Pos, keys []string, cut *history.Cut) (bool, error) {
	progress, err := life.Log.ProgressAt(pos)
	if err != nil || cut.Contains(progress.Cut) {
		return err == nil, err
	}
	left := progress.Cut.CountOutside(cut)
	for e, err := range life.Log.Backward(life.FirstRecord(), pos) {
		if err != nil || left == 0 {
			return err == nil, err
		} else if e.Kind != history.Event || cut.Has(e.Dot) {
			continue
		}
		left--
		if e.Pos < pos && facts.Touches(e, keys) {
			return false, nil
		}
	}
	return true, nil
}

// repeatsCut returns the events that a replica had when it applied one again, or nil for any other split.
// A repeat lies where its cut does, so it shows only beside a replica that has those too.
func (d *draft) repeatsCut(c *report.Culprit) (*history.Cut, error) {
	if c.Kind != report.Duplicate {
		return nil, nil
	}
	if err := d.LearnCuts(d.InUse); err != nil {
		return nil, err
	}
	return d.Extent.CutAt(c.Replica, c.Positions[c.Replica])
}
