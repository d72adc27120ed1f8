package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// holdUnproved returns apart the findings that a run which no node knows may explain, while a
// recorder is silent. If such a run may just have come, they are left to the next visit.
func (r *lister) holdUnproved(current []*finding) (kept, held []*finding, _ error) {
	caller, can := r.src.(source.RollCaller)
	if !can {
		return current, nil, nil
	}
	holding := map[*finding]source.Silence{} // the least that holds back each one in doubt
	least, reach := silence.OnlyListed, source.LastRun
	called := r.listed.called
	r.listed.called = map[identity]bool{}
	for _, found := range current {
		id := found.listedAs()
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
		switch cause := cmp.Or(found.cause, found); {
		case err != nil:
			return nil, nil, err
		case mayBeLate:
			holding[found], least, reach = level, min(least, level), source.Now
		case kinds[cause.Kind] == report.Drift && silence.MayHaveLoadedUnheard(r.extent.Forest, cause.blamed):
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
	head, err := r.src.Head(r.ctx, r.Room)
	if err != nil {
		return nil, nil, err
	}
	changed := scope.HasNewRun(r.extent.Room, head)
	for _, found := range current {
		switch enough, inDoubt := holding[found]; {
		case inDoubt && level >= enough:
			held, r.listed.HoleDue = append(held, found), cmp.Or(r.listed.HoleDue, r.Now().Add(holeGrace))
		case inDoubt && changed:
			r.listed.called[found.listedAs()], r.listed.HoleDue = true, r.Now()
		default:
			kept = append(kept, found)
		}
	}
	return kept, held, nil
}

// skipInDoubt reports whether such a run may have applied a finding's skipped event, and how much silence then holds it back.
func (r *lister) skipInDoubt(found *finding) (inDoubt bool, holding source.Silence, _ error) {
	holding = r.extent.Room.RefusingUntraced()
	for _, s := range found.sightings {
		lacks, err := r.lacks(s.Split)
		if err != nil {
			return false, 0, err
		}
		for _, lack := range lacks {
			young := lack.hole().IsYoung(r.extent.Forest)
			refusing := silence.RefusingHole(r.extent.Room, young)
			end := s.incident.Sides[lack.side]
			if log, err := r.extent.Log(end.Replica); err == nil {
				mayGoOn := log.Unwritten() && end.Pos == log.End
				inDoubt = inDoubt || mayGoOn || slices.Contains(log.Unproved, end.Pos+1)
				if mayGoOn && young && r.extent.roster.ListerOf(end.Replica) != nil { // as in silence.Review.Traced
					refusing = source.AllHeard
				}
			}
			holding = min(holding, refusing)
		}
	}
	log, _, err := r.openLogOf(found)
	return inDoubt || log != nil && log.Unwritten(), holding, err
}

// mayRestOnLostRun is silence.Review.LostRunBehind, for a sweeper's finding.
func (r *lister) mayRestOnLostRun(found *finding) (bool, error) {
	if !slices.ContainsFunc(r.extent.Room.Logs, func(l *timeline.Log) bool { return len(l.WrittenOff) > 0 }) {
		return false, nil
	}
	if cause := cmp.Or(found.cause, found); kinds[cause.Kind] == report.Drift && silence.MayHaveLoadedUnheard(r.extent.Forest, cause.blamed) {
		return silence.LostRunAt(r.extent.Room, cause.blamed.Replica, cause.blamed.Pos) != nil, nil
	}
	for _, s := range found.sightings {
		lacks, err := r.lacks(s.Split)
		if err != nil {
			return false, err
		}
		for _, lack := range lacks {
			end := s.incident.Sides[lack.side] // in a joiner's log, if it inherited the hole
			after := silence.LostRunAt(r.extent.Room, end.Replica, end.Pos+1)
			mayHaveGoneOn := after != nil && lack.hole().IsYoung(r.extent.Forest)
			if mayHaveGoneOn || lack.hole().LostRun(r.extent.Forest) != nil {
				return true, nil
			}
		}
	}
	return false, nil
}
