package verdict

import (
	"maps"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's doubts about splits that the judge passes over, since an unknown start would explain them.

// doubtRank returns the refusal to call a split the earliest, if such a split may be among its ancestors.
func (g *gate) doubtRank(first *finding) (*refusal, error) {
	for _, doubt := range []premise{
		(*gate).doubtIgnoredAncestors,
		(*gate).doubtLackedAncestors,
		(*gate).doubtMaskedRepeats,
		(*gate).doubtUnsourcedLoads,
		(*gate).doubtUnreplayedAncestors,
	} {
		if r, err := doubt(g, first); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// doubtUnsourcedLoads refuses if a snapshot in mid-log has no source, differs from another lineage, and precedes the split.
// Its replica may have changed it as it loaded it, which is an earlier drift.
func (g *gate) doubtUnsourcedLoads(first *finding) (*refusal, error) {
	if !g.extent.Intact() && !g.lacksOnlyOthersRecords() || !g.Since.IsZero() {
		return nil, nil
	}
	for _, found := range g.all {
		for _, at := range found.At {
			loadsInMidLog := at.Pos > 1 && g.extent.isRestore(at) && g.extent.At(at).Restored()
			if found.Kind != judge.Earlier || !loadsInMidLog {
				continue
			}
			before, err := g.ranking.ancestry(first)
			if err != nil {
				return nil, err
			}
			loaded, err := g.extent.cutAt(at.Replica, at.Pos)
			if err != nil {
				return nil, err
			}
			ties := first.pivot().Seq == 0 && loaded.Contains(before)
			if before.Contains(loaded) && !ties {
				return earlier("the snapshot at position %d of replica %q has no known source, and may be an earlier drift: `from` on that restore settles it", at.Pos, at.Replica), nil
			}
		}
	}
	return nil, nil
}

// lacksOnlyOthersRecords reports whether nothing has expired, and all gaps are in replicas that the question leaves out.
// Those refuse nothing by themselves, though one may hold a snapshot's source.
func (g *gate) lacksOnlyOthersRecords() bool {
	x := g.extent
	return !x.scope.IsPage && !slices.ContainsFunc(x.Room.Logs, func(l *timeline.Log) bool {
		return l.Expired > 0 || len(l.Missing) > 0 && slices.Contains(x.replicas, l.Replica)
	})
}

func (g *gate) doubtIgnoredAncestors(first *finding) (*refusal, error) {
	ancestry := sync.OnceValues(func() (*history.Cut, error) { return g.ranking.ancestry(first) })
	return g.doubtIgnored(func(ignored pass.IgnoredEvent) (bool, error) {
		before, err := ancestry()
		return err == nil && before.Has(g.origins.Dot(ignored.ID)), err
	})
}

// doubtIgnored returns the refusal for the first event in the range that a late log ignored, and that matters to the answer.
// That was right if the replica had the event before its log began, and is otherwise a split.
func (g *gate) doubtIgnored(matters func(pass.IgnoredEvent) (bool, error)) (*refusal, error) {
	for _, ignored := range g.ignored {
		if !slices.ContainsFunc(g.extent.ends, func(e *end) bool { return e.life.Through(e.pos, ignored.At) }) {
			continue
		}
		if older, err := g.beforeRange(ignored.At); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if doubted, err := matters(ignored); err != nil {
			return nil, err
		} else if doubted {
			return earlier("replica %q ignored event %s at position %d, which is a split unless it had applied that before its log began: an opening restore settles it",
				ignored.At.Replica, ignored.ID, ignored.At.Pos), nil
		}
	}
	return nil, nil
}

// lacksItsEffect reports whether another record of an ignored event leaves other values than the ignoring record found.
func (g *gate) lacksItsEffect(ignored pass.IgnoredEvent) (bool, error) {
	own, err := g.retained(ignored.At)
	if own == nil {
		return false, err
	}
	for other, err := range g.recordsOf(own.Dot, own.Pos) {
		if err != nil {
			return false, err
		}
		differs := func(c history.Change) bool { return other.Change(c.Key) != nil && !sameValue(own, other, c.Key) }
		if slices.ContainsFunc(own.Changes, differs) {
			return true, nil
		}
	}
	return false, nil
}

// doubtLackedAncestors refuses if a log is taken to have begun late only for a value that it finds, and another began empty.
// With a drift that left the value, the ancestors that it lacks were skipped.
func (g *gate) doubtLackedAncestors(first *finding) (*refusal, error) {
	if !slices.ContainsFunc(g.extent.ends, func(e *end) bool { return !e.life.Root().Blind() }) {
		return nil, nil
	}
	for _, e := range g.extent.ends {
		root := e.life.Root()
		if !root.Attached || root.Start != timeline.Born {
			continue
		}
		if older, err := g.beforeRange(root.Place(root.FirstRecord())); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if r, err := g.searchStart(e.place()).doubtLacked(first); r != nil || err != nil {
			return r, err
		}
	}
	return nil, nil
}

// doubtLacked is doubtLackedAncestors for one log. It has no doubt if that first finds each of their keys as another log does.
func (s *startSearch) doubtLacked(first *finding) (*refusal, error) {
	before, err := s.ranking.ancestry(first)
	if err != nil {
		return nil, err
	}
	lacked, err := s.root.LackedFirsts()
	if err != nil {
		return nil, err
	}
	changed, err := s.extent.KeysChangedBy(lacked.Intersect(before), s.root)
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
func (g *gate) foundAlike(own *timeline.Entry, key string) (bool, error) {
	if own.Kind != history.Event {
		return true, nil
	}
	for other, err := range g.recordsOf(own.Dot, own.Pos) {
		if err != nil || other.Log != own.Log && hashFound(other, key) == hashFound(own, key) {
			return err == nil, err
		}
	}
	return false, nil
}

// doubtMaskedRepeats returns the refusal to call a split the earliest, if one of its ancestors was applied again in the range.
// The judge passes over such a repeat if its keys already differed where the records begin.
func (g *gate) doubtMaskedRepeats(first *finding) (*refusal, error) {
	masked := g.maskedRepeats()
	if len(masked) == 0 {
		return nil, nil
	}
	before, err := g.ranking.ancestry(first)
	if err != nil {
		return nil, err
	}
	places := map[history.ID][]history.Place{}
	for _, repeat := range g.repeats {
		places[repeat.ID] = append(places[repeat.ID], repeat.Shown())
	}
	for _, repeat := range masked {
		dot, at := g.origins.Dot(repeat.ID), repeat.Shown()
		if !before.Has(dot) || repeat.ID == first.ID {
			continue
		}
		if older, err := g.beforeRange(at); err != nil {
			return nil, err
		} else if older {
			continue
		}
		if sound, err := g.withoutRepeat(g.inUse, dot, places[repeat.ID]); err != nil {
			return nil, err
		} else if sound == nil {
			continue
		}
		r := earlier("replica %q applied event %s again at position %d, which may be an earlier split, on a key that isn't known to be equal where the range begins", at.Replica, repeat.ID, at.Pos)
		_ = g.blameRetention(r) // it returns r
		return r, nil
	}
	return nil, nil
}

// maskedRepeats lists the compared lineages' repeats that are no finding, and changed a key whose difference may be older than the records.
func (g *gate) maskedRepeats() (masked []*judge.Split) {
	if len(g.repeats) == 0 || !slices.ContainsFunc(g.incidents, olderThanRecords) {
		return nil
	}
	judged := map[history.Place]bool{}
	for _, found := range g.all {
		if found.Kind == judge.Duplicate {
			judged[found.Shown()] = true
		}
	}
	differed := func(key string) bool { return slices.ContainsFunc(g.damagers(key), olderThanRecords) }
	for _, repeat := range g.repeats {
		if judged[repeat.Shown()] || g.extent.expired(repeat.Shown()) {
			continue
		}
		compared := slices.ContainsFunc(g.extent.ends, func(e *end) bool { return e.life.Through(e.pos, repeat.Shown()) })
		if compared && slices.ContainsFunc(repeat.Keys, differed) {
			masked = append(masked, repeat)
		}
	}
	return masked
}

// doubtUnreachedRepeats returns the refusal to agree over a repeat that changed the state, of an event from before its lineage's records.
// The judge can hold it only against a lineage that has come as far.
func (g *gate) doubtUnreachedRepeats() (*refusal, error) {
	for _, repeat := range g.repeats {
		at := repeat.Shown()
		i := slices.IndexFunc(g.inUse, func(e *end) bool { return e.life.Through(e.pos, at) })
		if i < 0 || !g.inUse[i].life.Root().Restored() {
			continue
		}
		first, err := g.inUse[i].life.Root().First()
		if err != nil {
			return nil, err
		} else if !first.Cut.Has(g.origins.Dot(repeat.ID)) {
			continue
		}
		reached, err := g.extent.cutAt(at.Replica, at.Pos)
		if err != nil {
			return nil, err
		} else if g.blame.awaitsAVoteAt(g.inUse[i].life, reached) {
			return earlier("replica %q applied event %s at position %d, though its opening restore claims that: ask again once the others have caught up", at.Replica, repeat.ID, at.Pos), nil
		}
	}
	return nil, nil
}
