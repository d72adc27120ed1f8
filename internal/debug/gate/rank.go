package gate

import (
	"maps"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's doubts about splits that the judge passes over, since an unknown start would explain them.

// DoubtRank returns the refusal to call a split the earliest, if such a split may be among its ancestors.
func (g *Gate) DoubtRank(first *finding.Finding) (*ruling.Doubt, error) {
	for _, doubt := range []premise{
		(*Gate).doubtIgnoredAncestors,
		(*Gate).doubtLackedAncestors,
		(*Gate).doubtMaskedRepeats,
		(*Gate).doubtUnsourcedLoads,
		(*Gate).doubtUnreplayedAncestors,
	} {
		if r, err := doubt(g, first); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// doubtUnsourcedLoads refuses if a snapshot in mid-log has no source, differs from another lineage, and precedes the split.
// Its replica may have changed it as it loaded it, which is an earlier drift.
func (g *Gate) doubtUnsourcedLoads(first *finding.Finding) (*ruling.Doubt, error) {
	if !g.Extent.Intact() && !g.lacksOnlyOthersRecords() || !g.Since.IsZero() {
		return nil, nil
	}
	for _, found := range g.All {
		for _, at := range found.At {
			loadsInMidLog := at.Pos > 1 && g.Extent.IsRestore(at) && g.Extent.At(at).Restored()
			if found.Kind != judge.Earlier || !loadsInMidLog {
				continue
			}
			before, err := g.Ranking.Ancestry(first)
			if err != nil {
				return nil, err
			}
			loaded, err := g.Extent.CutAt(at.Replica, at.Pos)
			if err != nil {
				return nil, err
			}
			ties := first.Pivot().Seq == 0 && loaded.Contains(before)
			if before.Contains(loaded) && !ties {
				return ruling.Earlier("the snapshot at position %d of replica %q has no known source, and may be an earlier drift: `from` on that restore settles it", at.Pos, at.Replica), nil
			}
		}
	}
	return nil, nil
}

// lacksOnlyOthersRecords reports whether nothing has expired, and all gaps are in replicas that the question leaves out.
// Those refuse nothing by themselves, though one may hold a snapshot's source.
func (g *Gate) lacksOnlyOthersRecords() bool {
	x := g.Extent
	return !x.Scope.IsPage && !slices.ContainsFunc(x.Room.Logs, func(l *timeline.Log) bool {
		return l.Expired > 0 || len(l.Missing) > 0 && slices.Contains(x.Replicas, l.Replica)
	})
}

func (g *Gate) doubtIgnoredAncestors(first *finding.Finding) (*ruling.Doubt, error) {
	ancestry := sync.OnceValues(func() (*history.Cut, error) { return g.Ranking.Ancestry(first) })
	return g.DoubtIgnored(func(ignored pass.IgnoredEvent) (bool, error) {
		before, err := ancestry()
		return err == nil && before.Has(g.Origins.Dot(ignored.ID)), err
	})
}

// DoubtIgnored returns the refusal for the first event in the range that a late log ignored, and that matters to the answer.
// That was right if the replica had the event before its log began, and is otherwise a split.
func (g *Gate) DoubtIgnored(matters func(pass.IgnoredEvent) (bool, error)) (*ruling.Doubt, error) {
	for _, ignored := range g.Ignored {
		if !slices.ContainsFunc(g.Extent.Ends, func(e *facts.End) bool { return e.Life.Through(e.Pos, ignored.At) }) {
			continue
		}
		if older, err := g.BeforeRange(ignored.At); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if doubted, err := matters(ignored); err != nil {
			return nil, err
		} else if doubted {
			return ruling.Earlier("replica %q ignored event %s at position %d, which is a split unless it had applied that before its log began: an opening restore settles it",
				ignored.At.Replica, ignored.ID, ignored.At.Pos), nil
		}
	}
	return nil, nil
}

// LacksItsEffect reports whether another record of an ignored event leaves other values than the ignoring record found.
func (g *Gate) LacksItsEffect(ignored pass.IgnoredEvent) (bool, error) {
	own, err := g.Retained(ignored.At)
	if own == nil {
		return false, err
	}
	for other, err := range g.recordsOf(own.Dot, own.Pos) {
		if err != nil {
			return false, err
		}
		differs := func(c history.Change) bool { return other.Change(c.Key) != nil && !facts.SameValue(own, other, c.Key) }
		if slices.ContainsFunc(own.Changes, differs) {
			return true, nil
		}
	}
	return false, nil
}

// doubtLackedAncestors refuses if a log is taken to have begun late only for a value that it finds, and another began empty.
// With a drift that left the value, the ancestors that it lacks were skipped.
func (g *Gate) doubtLackedAncestors(first *finding.Finding) (*ruling.Doubt, error) {
	if !slices.ContainsFunc(g.Extent.Ends, func(e *facts.End) bool { return !e.Life.Root().Blind() }) {
		return nil, nil
	}
	for _, e := range g.Extent.Ends {
		root := e.Life.Root()
		if !root.Attached || root.Start != timeline.Born {
			continue
		}
		if older, err := g.BeforeRange(root.Place(root.FirstRecord())); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if r, err := g.SearchStart(e.Place()).doubtLacked(first); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// doubtLacked is doubtLackedAncestors for one log. It has no doubt if that first finds each of their keys as another log does.
func (s *startSearch) doubtLacked(first *finding.Finding) (*ruling.Doubt, error) {
	before, err := s.Ranking.Ancestry(first)
	if err != nil {
		return nil, err
	}
	lacked, err := s.root.LackedFirsts()
	if err != nil {
		return nil, err
	}
	changed, err := s.Extent.KeysChangedBy(lacked.Intersect(before), s.root)
	if err != nil {
		return nil, err
	}
	uses, err := s.firstUses(s.root, slices.Collect(maps.Keys(changed)))
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(uses)) {
		if alike, err := s.foundAlike(uses[key], key); !alike || err != nil {
			return s.refuse("replica %q lacks earlier events on key %q, which it skipped unless it had applied them before its log began", s.root.Begins.Replica, key), err
		}
	}
	return nil, nil
}

// foundAlike reports whether another log's record of an event finds the same value in a key. The pass has compared a check's.
func (g *Gate) foundAlike(own *timeline.Entry, key string) (bool, error) {
	if own.Kind != history.Event {
		return true, nil
	}
	for other, err := range g.recordsOf(own.Dot, own.Pos) {
		if err != nil || other.Log != own.Log && facts.HashFound(other, key) == facts.HashFound(own, key) {
			return err == nil, err
		}
	}
	return false, nil
}

// doubtMaskedRepeats returns the refusal to call a split the earliest, if one of its ancestors was applied again in the range.
// The judge passes over such a repeat if its keys already differed where the records begin.
func (g *Gate) doubtMaskedRepeats(first *finding.Finding) (*ruling.Doubt, error) {
	masked := g.maskedRepeats()
	if len(masked) == 0 {
		return nil, nil
	}
	before, err := g.Ranking.Ancestry(first)
	if err != nil {
		return nil, err
	}
	places := map[history.ID][]history.Place{}
	for _, repeat := range g.Repeats {
		places[repeat.ID] = append(places[repeat.ID], repeat.Shown())
	}
	for _, repeat := range masked {
		dot, at := g.Origins.Dot(repeat.ID), repeat.Shown()
		if !before.Has(dot) || repeat.ID == first.ID {
			continue
		}
		if older, err := g.BeforeRange(at); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if sound, err := g.WithoutRepeat(g.InUse, dot, places[repeat.ID]); err != nil {
			return nil, err
		} else if sound == nil {
			continue
		}
		r := ruling.Earlier("replica %q applied event %s again at position %d, which may be an earlier split, on a key that isn't known to be equal where the range begins", at.Replica, repeat.ID, at.Pos)
		return g.BlameRetention(r), nil
	}
	return nil, nil
}

// maskedRepeats lists the compared lineages' repeats that are no finding, and changed a key whose difference may be older than the records.
func (g *Gate) maskedRepeats() (masked []*judge.Split) {
	if len(g.Repeats) == 0 || !slices.ContainsFunc(g.Incidents, finding.OlderThanRecords) {
		return nil
	}
	judged := map[history.Place]bool{}
	for _, found := range g.All {
		if found.Kind == judge.Duplicate {
			judged[found.Shown()] = true
		}
	}
	differed := func(key string) bool { return slices.ContainsFunc(g.Damagers(key), finding.OlderThanRecords) }
	for _, repeat := range g.Repeats {
		if judged[repeat.Shown()] || g.Extent.HasExpired(repeat.Shown()) {
			continue
		}
		compared := slices.ContainsFunc(g.Extent.Ends, func(e *facts.End) bool { return e.Life.Through(e.Pos, repeat.Shown()) })
		if compared && slices.ContainsFunc(repeat.Keys, differed) {
			masked = append(masked, repeat)
		}
	}
	return masked
}

// DoubtUnreachedRepeats returns the refusal to agree over a repeat that changed the state, of an event from before its lineage's records.
// The judge can hold it only against a lineage that has come as far.
func (g *Gate) DoubtUnreachedRepeats() (*ruling.Doubt, error) {
	for _, repeat := range g.Repeats {
		at := repeat.Shown()
		i := slices.IndexFunc(g.InUse, func(e *facts.End) bool { return e.Life.Through(e.Pos, at) })
		if i < 0 || !g.InUse[i].Life.Root().Restored() {
			continue
		}
		first, err := g.InUse[i].Life.Root().First()
		if err != nil {
			return nil, err
		} else if !first.Cut.Has(g.Origins.Dot(repeat.ID)) {
			continue
		}
		reached, err := g.Extent.CutAt(at.Replica, at.Pos)
		if err != nil {
			return nil, err
		} else if g.Blame.AwaitsAVoteAt(g.InUse[i].Life, reached) {
			return ruling.Earlier("replica %q applied event %s at position %d, though its opening restore claims that: ask again once the others have caught up", at.Replica, repeat.ID, at.Pos), nil
		}
	}
	return nil, nil
}
