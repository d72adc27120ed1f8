package listing

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// holdUnproved returns apart the findings that a run which no node knows may explain, while a
// recorder is silent. If such a run may just have come, they are left to the next visit.
func (r *lister) holdUnproved(current []*finding.Finding) (kept, held []*finding.Finding, _ error) {
	caller, can := r.Src.(source.RollCaller)
	if !can {
		return current, nil, nil
	}
	holding := map[*finding.Finding]source.Silence{} // the least that holds back each one in doubt
	least, reach := silence.OnlyListed, source.LastRun
	called := r.listed.called
	r.listed.called = map[finding.Identity]bool{}
	for _, found := range current {
		id := found.ListedAs()
		if lost, err := r.mayRestOnLostRun(found); err != nil {
			return nil, nil, err
		} else if lost && r.listed.named[id] == nil {
			holding[found] = source.AllHeard
			continue
		}
		if called[id] || r.listed.named[id] != nil { // it has outlasted a roll call
			r.listed.called[id] = true
			continue
		}
		mayBeLate, level, err := r.skipInDoubt(found)
		switch cause := found.Named(); {
		case err != nil:
			return nil, nil, err
		case mayBeLate:
			holding[found], least, reach = level, min(least, level), source.Now
		case finding.Kinds[cause.Kind] == report.Drift && silence.MayHaveLoadedUnheard(r.Extent.Forest, cause.Blamed):
			holding[found], least = source.SomeSilent, source.SomeSilent
		}
	}
	if len(holding) == 0 {
		return current, nil, nil
	}
	silent := r.CallRoll(caller, reach, least)
	level := source.SilenceOf(silent)
	if level == source.Unknown {
		return nil, nil, silent
	}
	head, err := r.Src.Head(r.Ctx, r.Room)
	if err != nil {
		return nil, nil, err
	}
	changed := scope.HasNewRun(r.Extent.Room, head)
	for _, found := range current {
		switch enough, inDoubt := holding[found]; {
		case inDoubt && level >= enough:
			held, r.listed.HoleDue = append(held, found), cmp.Or(r.listed.HoleDue, r.Now().Add(facts.HoleGrace))
		case inDoubt && changed:
			r.listed.called[found.ListedAs()], r.listed.HoleDue = true, r.Now()
		default:
			kept = append(kept, found)
		}
	}
	return kept, held, nil
}

// skipInDoubt reports whether such a run may have applied a finding's skipped event, and how much silence then holds it back.
func (r *lister) skipInDoubt(found *finding.Finding) (inDoubt bool, holding source.Silence, _ error) {
	holding = r.Extent.Room.RefusingUntraced()
	for _, s := range found.Sightings {
		lacks, err := r.Lacks(s.Split)
		if err != nil {
			return false, 0, err
		}
		for _, lack := range lacks {
			mayBeFilled, refusing := lack.Hole().MayBeFilledPast(s.Incident.Sides[lack.Side], r.Extent.Forest, r.Extent.Roster)
			inDoubt, holding = inDoubt || mayBeFilled, min(holding, refusing)
		}
	}
	log, _, err := r.openLogOf(found)
	return inDoubt || log != nil && log.Unwritten(), holding, err
}

// mayRestOnLostRun is silence.Review.LostRunBehind, for a sweeper's finding.
func (r *lister) mayRestOnLostRun(found *finding.Finding) (bool, error) {
	if !slices.ContainsFunc(r.Extent.Room.Logs, func(l *timeline.Log) bool { return len(l.WrittenOff) > 0 }) {
		return false, nil
	}
	if cause := found.Named(); finding.Kinds[cause.Kind] == report.Drift && silence.MayHaveLoadedUnheard(r.Extent.Forest, cause.Blamed) {
		return silence.LostRunAt(r.Extent.Room, cause.Blamed.Replica, cause.Blamed.Pos) != nil, nil
	}
	for _, s := range found.Sightings {
		lacks, err := r.Lacks(s.Split)
		if err != nil {
			return false, err
		}
		for _, lack := range lacks {
			if lack.Hole().MayBeFilledByLostRun(s.Incident.Sides[lack.Side], r.Extent.Forest) {
				return true, nil
			}
		}
	}
	return false, nil
}
