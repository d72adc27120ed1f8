package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
)

// ranking says which splits lie in the range, and which of some is the earliest.
type ranking struct {
	*findings
	damage *damage
	// splitsBefore gives those of the range before --since.
	splitsBefore func() ([]*Finding, error)
	early        wait.Memo[history.Place, *history.Cut] // cuts just before the range
	atSince      map[[2]*lineage.Life][2]replay.AtCut   // the answers of constructSince
}

// SortOut parts the splits in the range from the differences that are older.
func (r *ranking) SortOut() (current, older []*Finding, err error) { return r.sortOutBy(r.precedes) }

// SortOutPastAgreement is SortOut if the range before --since has no split. Whatever has the replicas apart there then straddles it.
func (r *ranking) SortOutPastAgreement() (current, older []*Finding, err error) {
	return r.sortOutBy(func(found *Finding) (bool, error) {
		if differed, err := r.DifferedAtStart(found); differed || err != nil || r.isRetained(found) {
			return false, err
		}
		return r.precedes(found)
	})
}

func (r *ranking) sortOutBy(precedes func(*Finding) (bool, error)) (current, older []*Finding, err error) {
	var hidden []*Finding // the older drifts that only a hash showed
	for _, found := range r.Hidden {
		if !r.CauseIsUnrecorded(found) {
			if past, err := precedes(found); err != nil {
				return nil, nil, err
			} else if past {
				hidden = append(hidden, found)
			}
		}
	}
	for _, found := range r.All {
		past := r.CauseIsUnrecorded(found) || slices.ContainsFunc(hidden, func(keyless *Finding) bool { return r.MayBePart(found, keyless) })
		if !past {
			if past, err = precedes(found); err != nil {
				return nil, nil, err
			}
		}
		if past {
			older = append(older, found)
		} else {
			current = append(current, found)
		}
	}
	return current, older, nil
}

// CauseIsUnrecorded reports whether the records that would show a split's cause are gone, or never were.
func (r *ranking) CauseIsUnrecorded(found *Finding) bool {
	life := r.Extent.At(found.Shown())
	atARoot := life != nil && life.Begins == found.Shown() && life.Source == nil
	inherited := found.Kind == judge.Skip && atARoot && !r.Extent.Intact()
	return found.Kind == judge.Earlier || inherited || r.RestsOnExpired(found) || r.showsOlder(found)
}

// Earliest picks a split that has no other's culprit among its causal ancestors.
//
// What a lineage had applied before an event includes all that event's ancestors.
// So it starts from the first split in a fixed order, and moves to the first of those
// that came before it on its lineage, until none did. The choice among concurrent
// splits thus goes by the logs' order alone, and by no distance.
func (r *ranking) Earliest(candidates []*Finding) (*Finding, error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	chosen, rest := candidates[0], slices.Clone(candidates[1:])
	for len(rest) > 0 {
		before, err := r.Ancestry(chosen)
		rest = slices.DeleteFunc(rest, func(found *Finding) bool {
			var precedes bool
			if err == nil {
				precedes, err = r.ranksBefore(found, chosen, before)
			}
			return !precedes
		})
		if err != nil {
			return nil, err
		}
		if len(rest) > 0 {
			chosen, rest = rest[0], rest[1:]
		}
	}
	return chosen, nil
}

// Pivot is the event whose ancestors a split's are. Of two that came in different orders, it is the first on one side.
func (found *Finding) Pivot() history.ID {
	if found.Kind == judge.Order && slices.Contains(found.WithAt[:], found.Shown()) {
		return found.With
	} else if found.Again { // it ranks by its place
		return history.ID{}
	}
	return found.ID
}

func (r *ranking) ranksBefore(found, chosen *Finding, before *history.Cut) (bool, error) {
	for i := 0; i < len(r.Hidden) && found.Kind == judge.Drift; i++ { // a check may have been the first to show it
		if keyless := r.Hidden[i]; keyless != chosen && r.MayBePart(found, keyless) {
			if precedes, err := r.ranksBefore(keyless, chosen, before); !precedes {
				return false, err
			}
		}
	}
	if found.Pivot().Seq != 0 {
		id := chosen.Pivot()
		ofOneEvent := id.Seq != 0 && (found.ID == id || found.With == id)
		if ofOneEvent && found.Kind != chosen.Kind {
			return kindRanksBefore(found.Kind, chosen.Kind), nil
		}
		// A snapshot's cut may say nothing of a skipped event, but it has the descendant that showed the skip.
		has := func(id history.ID) bool { return id.Seq != 0 && before.Has(r.Origins.Dot(id)) }
		return has(found.ID) || has(found.With) || has(found.Descendant), nil
	}
	// One that no event showed ranks just after its cut.
	at := found.Shown()
	if life := r.Extent.At(at); life == nil || life.Size > before.Size() {
		return life == nil, nil
	}
	cut, err := r.Extent.CutAt(at.Replica, at.Pos)
	if err != nil || !before.Contains(cut) {
		return false, err
	}
	atOneCut := chosen.Pivot().Seq == 0 && cut.Contains(before)
	return !atOneCut || r.LeadsTo(at, chosen.Shown()), nil
}

// Ancestry returns a cut that holds all of a split's ancestors, and none of its descendants.
func (r *ranking) Ancestry(found *Finding) (*history.Cut, error) {
	if found.Pivot().Seq == 0 {
		return r.Extent.CutAt(found.Shown().Replica, found.Shown().Pos)
	}
	places := []history.Place{found.Shown(), found.At[0], found.At[1]}
	switch {
	case found.Kind == judge.Skip:
		places = []history.Place{found.At[1-found.Side]}
	case found.Kind == judge.Duplicate:
		first, err := r.anyOriginal(found) // the cut before the repeat may have the event's descendants
		if err != nil {
			return nil, err
		} else if first.Replica == "" {
			return r.ancestorsOfRepeat(found.Shown())
		}
		places = []history.Place{first}
	case found.Pivot() != found.ID:
		places = []history.Place{found.Shown(), found.WithAt[0], found.WithAt[1]}
	}
	// A cut with no holes has its events' ancestors. Only where no lineage has one are those looked up.
	places = slices.DeleteFunc(places, func(at history.Place) bool { return at.Replica == "" || r.Extent.HasExpired(at) })
	for _, at := range places {
		e, err := r.Extent.Entry(at)
		if err != nil {
			return nil, err
		}
		if cut, err := facts.CutBefore(e, at.Pos-1); err != nil || !cut.HasHoles() {
			return cut, err
		}
	}
	return r.gatherAncestors(places[0])
}

// EarliestSure is Earliest, but it gives a key's drift the rank of some own hashes only if no other split comes before
// that key shows it. Otherwise they may have shown another change, and stand for themselves or for an earlier drift.
func (r *ranking) EarliestSure(candidates []*Finding) (*Finding, error) {
	// Where own hashes first meet depends on unrelated events, so the search doesn't start from a finding that only echoes a drift.
	echoes := func(found *Finding) int { return facts.Count(found.Kind == judge.OwnDrift && found.Cause != nil) }
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(x, y *Finding) int { return echoes(x) - echoes(y) })
	own, err := r.Earliest(candidates)
	if own == nil || own.Kind != judge.OwnDrift || own.Cause == nil {
		return own, err
	}
	others := slices.DeleteFunc(slices.Clone(candidates), func(found *Finding) bool {
		return found == own.Cause || found.Cause == own.Cause || echoes(found) > 0
	})
	first, err := r.Earliest(append([]*Finding{own.Cause}, others...))
	if err != nil || first == own.Cause {
		return own, err
	}
	if first.Kind == judge.Drift && slices.ContainsFunc(own.Sightings, func(s Sighting) bool { return r.mayHaveShown(s, 0, first) || r.mayHaveShown(s, 1, first) }) {
		return first, nil
	}
	alone := *own
	alone.Cause, alone.Lasts = nil, own.Lasts || !r.damage.SeemsHealed(own)
	return &alone, nil
}

// showsOlder reports whether two own hashes may differ only by what a restore since their last equal pair has shown, and that is older than a blind start.
func (r *ranking) showsOlder(own *Finding) bool {
	return own.Kind == judge.OwnDrift && slices.ContainsFunc(own.At[:], func(at history.Place) bool {
		agreed := own.Agreed[slices.Index(own.At[:], at)]
		return slices.ContainsFunc(r.Older, func(older *Finding) bool {
			return r.LeadsTo(agreed, older.Blamed) && (older.Blamed == at || r.LeadsTo(older.Blamed, at))
		})
	})
}

// kindRanksBefore orders two splits of one event, whose kinds differ.
func kindRanksBefore(kind, other judge.Kind) bool {
	switch {
	case other == judge.Drift: // a drift ranks just before the event that showed it
		return false
	case kind <= judge.Drift:
		return true
	}
	return kind < other && other != judge.Order
}
