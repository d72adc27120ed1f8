package finding

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
)

// findings is what the pass found between the compared lineages.
type findings struct {
	*facts.Facts
	luckless bool // the reducer was known to vary, so each split was taken withoutLuck

	All       []*Finding        // in the order of judge.Split.Compare, but an outvoted loader's come first
	Hidden    []*Finding        // those of all that are drifts with no key
	Older     []*Finding        // and those that one log shows, though they may be older than a blind start
	Incidents []*judge.Incident // those between compared lineages
	BySplit   map[*judge.Split]*Finding

	selfConvicted []history.Place       // the records that show a cold drift for which no vote is needed
	untimed       map[*judge.Split]bool // the skips whose replicas MayOnlyHaveLent the hole

	damaging  map[string][]*judge.Incident        // the answers of Damagers
	differing map[[2]*facts.End][]*judge.Incident // and of Differences
}

// RestsOnLuck reports whether the reducer has been seen to vary since these were collected, so that they must be again.
func (f *findings) RestsOnLuck() bool { return !f.luckless && f.Replayer.HasVaried() }

// dropAsides takes out the drifts that are no split against any lineage, and fills in hidden and older.
func (f *findings) dropAsides() {
	f.All = slices.DeleteFunc(f.All, (*Finding).isAside)
	for _, found := range f.All {
		switch {
		case found.Kind == judge.Drift && len(found.Keys) == 0:
			f.Hidden = append(f.Hidden, found)
		case found.Kind == judge.Earlier && found.Side != judge.Neither:
			f.Older = append(f.Older, found)
		}
	}
}

// Finding is one split of the room, which any number of pairs of lineages may have seen.
type Finding struct {
	*judge.Split
	Sightings []Sighting
	Private   []Sighting    // between two lives of one replica, which count only for its healing
	Blamed    history.Place // the record of the side at fault, if any is
	Load      *Load         // the one that it shows, or may be part of
	// Cause is the drift or the skip to name in its place, and effects the findings whose cause it is.
	Cause    *Finding
	Effects  []*Finding
	outdated bool // own hashes that were last compared before their cause healed
	alike    map[*facts.End]bool
	mended   map[mendingOf]bool
	byKey    map[string][]Sighting
	Lasts    bool            // whatever the other lineages say
	OnHeirs  *report.Healing // what became of it on the unnamed replicas that its side moved to, if any
}

// Sighting is a split as one pair of lineages has seen it.
type Sighting struct {
	*judge.Split
	Incident *judge.Incident
	Faulty   int // at fault, or judge.Neither
}

// Identity is the same for one split in every pair that sees it.
type Identity struct {
	Kind judge.Kind
	X, y history.ID
	at   [2]history.Place
}

// Identify returns a split's Identity.
func Identify(s *judge.Split) Identity {
	switch {
	case s.Side != judge.Neither:
		return Identity{Kind: s.Kind, X: s.ID, at: [2]history.Place{s.At[s.Side]}}
	case s.ID.Seq == 0 && judge.ComparePlaces(s.At[0], s.At[1]) > 0:
		return Identity{Kind: s.Kind, at: [2]history.Place{s.At[1], s.At[0]}}
	case s.ID.Seq == 0:
		return Identity{Kind: s.Kind, at: s.At}
	case s.ID.Compare(s.With) > 0:
		return Identity{Kind: s.Kind, X: s.With, y: s.ID}
	}
	return Identity{Kind: s.Kind, X: s.ID, y: s.With}
}

// isAside reports whether a drift is no split against any lineage.
func (found *Finding) isAside() bool {
	return !slices.ContainsFunc(found.Sightings, func(s Sighting) bool { return !s.Aside })
}

// compareSightings puts first the one that shows the most, and then by names.
func compareSightings(x, y *judge.Split) int {
	places := func(s *judge.Split) []history.Place {
		return slices.SortedFunc(slices.Values(s.At[:]), judge.ComparePlaces)
	}
	rank := func(s *judge.Split) int {
		return facts.Count(!s.SameInputs) + facts.Count(s.Shared) + facts.Count(s.Aside)
	}
	if order := cmp.Or(judge.ComparePlaces(x.Shown(), y.Shown()), rank(x)-rank(y), x.Compare(y)); order != 0 {
		return order
	}
	// Two pairs may see a split at the same records, and only one know how long the sides were equal.
	since := func(s *judge.Split) history.Pos { return s.Since[0] + s.Since[1] }
	return cmp.Or(slices.CompareFunc(places(x), places(y), judge.ComparePlaces), cmp.Compare(since(y), since(x)))
}

// RestsOnExpired reports whether every sighting of a split rests on a record that has. If one doesn't, it takes that.
func (f *findings) RestsOnExpired(found *Finding) bool {
	gone := func(s *judge.Split) bool {
		return slices.ContainsFunc(facts.PlacesOf(s), f.Extent.HasExpired)
	}
	for _, s := range found.Sightings {
		if gone(found.Split) && !gone(s.Split) {
			found.Split = s.Split
		}
	}
	return gone(found.Split)
}

// MayBePart reports whether a drift may be part of what an earlier check's hash showed.
func (f *findings) MayBePart(drift, keyless *Finding) bool {
	if drift.Kind != judge.Drift || len(drift.Keys) == 0 || !f.LeadsTo(keyless.Blamed, drift.Blamed) {
		return false
	}
	return drift.Left.Replica == "" || f.LeadsTo(drift.Left, keyless.Blamed) // the key has had no record since the check
}

// mayHaveShown reports whether a drift may have come just before two own hashes were first seen to differ.
func (f *findings) mayHaveShown(own Sighting, side int, drift *Finding) bool {
	agreed, apart, at, sound := own.Agreed[side], own.At[side], drift.Blamed, drift.sound()
	shownInBetween := f.LeadsTo(at, apart) && f.LeadsTo(agreed, at)
	shownSinceAgreed := shownInBetween || at == apart || f.LeadsTo(apart, at)
	if !shownSinceAgreed {
		return false
	}
	return sound.Replica == "" || sound == apart || f.LeadsTo(sound, apart) // no later record found the key sound
}

// Damagers returns the incidents that have left a key different.
func (f *findings) Damagers(key string) []*judge.Incident {
	if f.damaging == nil {
		f.damaging = map[string][]*judge.Incident{}
		for _, incident := range f.Incidents {
			for _, key := range incident.Damage {
				f.damaging[key] = append(f.damaging[key], incident)
			}
		}
	}
	return f.damaging[key]
}

// Differences returns the incidents that still have two lineages apart.
func (f *findings) Differences(x, y *facts.End) []*judge.Incident {
	pair := [2]*facts.End{x, y}
	if _, known := f.differing[pair]; !known {
		if f.differing == nil {
			f.differing = map[[2]*facts.End][]*judge.Incident{}
		}
		f.differing[pair] = nil
		for _, i := range f.Incidents {
			if !i.Healed() && !i.Splits[0].Aside && f.Between(i, x, y) {
				f.differing[pair] = append(f.differing[pair], i)
			}
		}
	}
	return f.differing[pair]
}

// Parted reports whether some incident still has two lineages apart.
func (f *findings) Parted(x, y *facts.End) bool {
	return len(f.Differences(x, y)) > 0
}

// ListedAs is the identity of the split that is named for this one.
func (found *Finding) ListedAs() Identity { return Identify(found.Named().Split) }

// Kinds has a report's word for each of the judge's that can be named.
var Kinds = map[judge.Kind]report.Kind{
	judge.UnequalStart: report.Drift, judge.Drift: report.Drift, judge.OwnDrift: report.Drift, judge.Content: report.Content, judge.Misapplied: report.Misapplied,
	judge.Disputed: report.Disputed, judge.Skip: report.Skipped, judge.Duplicate: report.Duplicate, judge.Order: report.Order,
}

// MayBeWrong reports whether a sighting blames a side, or neither.
func (s Sighting) MayBeWrong(side int) bool { return s.Faulty == side || s.Faulty == judge.Neither }

// Original finds the first application of a duplicate's event, or nothing if that isn't on record.
func (f *findings) Original(found *Finding) (history.Place, error) {
	return facts.Locate(f.Extent.At(found.Shown()), found.ID, found.Shown().Pos)
}

// WitnessedByAny reports whether some pair's records show a split without the reducer.
func (found *Finding) WitnessedByAny() bool {
	return slices.ContainsFunc(found.Sightings, func(s Sighting) bool { return s.Witnessed })
}

// RestsOnStart reports whether a split might be none if a log had begun with some state.
func (found *Finding) RestsOnStart() bool {
	switch found.Kind { //nolint:exhaustive // any other may
	case judge.Duplicate, judge.Order, judge.Content, judge.Disputed:
		return false
	case judge.Drift:
		return found.Left.Replica == ""
	}
	return true
}

// Named returns the finding that a report gives for this one: its cause, or else itself.
func (found *Finding) Named() *Finding { return cmp.Or(found.Cause, found) }

// HasSameInputs reports whether some pair recorded different outcomes from the same inputs.
func (found *Finding) HasSameInputs() bool {
	return slices.ContainsFunc(found.Sightings, func(s Sighting) bool { return s.SameInputs })
}
