package verdict

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// Releases up to 98968dba rounded more decimals than today's. Where records of both hold such a number, equal states
// differ, and that may hide a fault or pass for one. So no split is named from the records as they are stored.
// A query reads such a room again, with every record rounded as before. See journal/printed-doubles.md.

// comparedUnderOneRounding is the premise of any split in a room that has older runs.
func (g *gate) comparedUnderOneRounding(found *finding) (*refusal, error) {
	mixed, err := g.mixesRoundings(found)
	// The reducer is then not given the digits that the replicas had, so its word alone counts for nothing.
	mixed = mixed || timeline.RoundsAsBefore(g.ctx) && needsAReplay(found)
	if !mixed && err == nil {
		mixed, err = g.mayRestOnUnroundedHash(found)
	}
	if !mixed || err != nil {
		return nil, err
	}
	return earlier("the room was recorded by different releases, and its replicas may first differ only in decimals that one of those rounded"), nil
}

// mixesRoundings reports whether a room has older runs, and a number that those would have rounded
// in a difference that the judge has excused, or near one of some splits.
func (f *findings) mixesRoundings(splits ...*finding) (bool, error) {
	hasOlderRuns := slices.ContainsFunc(f.extent.Room.Logs, func(l *timeline.Log) bool { return len(l.Rounded) > 0 })
	if !hasOlderRuns || timeline.RoundsAsBefore(f.ctx) {
		return false, nil
	}
	var suspects []*judge.Split
	for _, found := range splits {
		suspects = append(suspects, found.Split)
	}
	for _, incident := range f.incidents {
		if i := slices.IndexFunc(incident.Splits, func(s *judge.Split) bool { return s.Kind == judge.Rounding || s.Rounded }); i >= 0 {
			suspects = append(suspects, incident.Splits[i])
		}
	}
	for _, s := range suspects {
		for _, at := range placesOf(s) {
			log, err := f.extent.Log(at.Replica)
			if err != nil || at.Pos > log.End || len(log.Lacks(max(at.Pos, 1), max(at.Pos, 1))) > 0 {
				continue
			}
			near, err := around(log, max(at.Pos, 1), trialReach)
			if err != nil || slices.ContainsFunc(near, (*timeline.Entry).KeepsMoreDigits) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// needsAReplay reports whether no two records show a split by themselves.
func needsAReplay(found *finding) bool {
	contradicted := slices.ContainsFunc(found.sightings, func(s sighting) bool { return s.SameInputs })
	return found.Kind == judge.Order || (found.Kind == judge.Misapplied || found.Kind == judge.Disputed) && !contradicted
}

func placesOf(s *judge.Split) []history.Place {
	return []history.Place{s.At[0], s.At[1], s.WithAt[0], s.WithAt[1], s.Left}
}

// mayRestOnUnroundedHash reports whether a split may come only of a hash that lists no values, and so can't be rounded.
func (f *findings) mayRestOnUnroundedHash(found *finding) (bool, error) {
	asBefore, hasAHash, rules := timeline.RoundsAsBefore(f.ctx), false, map[canon.Rounding]bool{}
	if !asBefore && found.Kind != judge.UnequalStart { // the judge has excused any other
		return false, nil
	}
	for _, at := range placesOf(found.Split) {
		if e, err := f.retained(at); err != nil {
			return false, err
		} else if e != nil {
			hasAHash, rules[e.Rounding] = hasAHash || e.Whole() || e.Kind != history.Event && !e.Extra.Listed, true
		}
	}
	if asBefore {
		return hasAHash || found.Kind == judge.Drift && len(found.Keys) == 0, nil
	}
	return hasAHash && len(rules) > 1, nil
}

// suspectsForRounding is how many of a room's splits may have it read again.
const suspectsForRounding = 16

// needsOneRounding reports whether the answer that an inquiry has given may come of two roundings.
func (in *inquiry) needsOneRounding() bool {
	if in.judged == nil {
		return false
	}
	all := in.judged.all
	mixed, _ := in.judged.mixesRoundings(all[:min(len(all), suspectsForRounding)]...) // if they can't be read, the gate has refused
	return mixed
}

// answerAsBefore gives the verdict on a room whose records are all rounded as before, or else the first answer.
func (in *inquiry) answerAsBefore(ctx context.Context, q Query) (*report.Report, error) {
	first := in.report
	r, err := answer(timeline.RoundingAsBefore(ctx), in.src, q, in.live)
	if err != nil {
		return nil, err
	}
	hidesASplit := r.Outcome == report.Agree && slices.ContainsFunc(in.judged.all, in.judged.liesInExactRecords)
	if first.Outcome == report.Refused && (r.Outcome == report.Refused || hidesASplit) {
		return first, nil
	}
	for _, c := range []*report.Culprit{r.Culprit, r.Lasting, r.Incident} {
		if c != nil {
			c.Rounded = true
		}
	}
	r.NoteAside("an earlier release recorded part of the room, so all its decimals of 16 or 17 digits were compared as doubles")
	return r, nil
}

// liesInExactRecords reports whether records of today's rule show a split by themselves.
func (f *findings) liesInExactRecords(found *finding) bool {
	isOlder := func(at history.Place) bool {
		e, _ := f.retained(at)
		return e != nil && e.Rounding != canon.Printed
	}
	return slices.ContainsFunc(found.sightings, func(s sighting) bool {
		byRecords := s.SameInputs || s.Kind == judge.Content || s.Kind == judge.Drift && s.Left.Pos > 0
		return byRecords && !slices.ContainsFunc(placesOf(s.Split), isOlder)
	})
}

// replayHadAllDigits is the premise of a misapplied event that only the reducer shows. A decimal that looks like a printed
// double is stored as that double under any rule, so a reducer of exact decimals may be off in the last digit.
func (g *gate) replayHadAllDigits(found *finding) (*refusal, error) {
	if found.Kind != judge.Misapplied || !needsAReplay(found) {
		return nil, nil
	}
	e, err := g.retained(found.Shown())
	if e == nil {
		return nil, err
	}
	if barely, err := g.replayer.MissesOnlyLastDigits(e); !barely || err != nil {
		return nil, err
	}
	return undecided("the reducer's outcome of event %s differs from its record only in a number's last digits, which may have been rounded in its inputs", e.ID), nil
}

// openAsJudged opens a room as it was read when a culprit was named.
func openAsJudged(ctx context.Context, src source.Source, name string, culprit *report.Culprit) (*timeline.Room, error) {
	if culprit.Rounded {
		ctx = timeline.RoundingAsBefore(ctx)
	}
	return timeline.Open(ctx, src, name)
}
