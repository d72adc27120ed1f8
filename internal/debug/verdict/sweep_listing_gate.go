package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
)

// The premises are argued for a split that no other precedes. A listing has later ones too, and those may be only
// an earlier one seen through a guess: a snapshot that carries its damage differs from a guessed source, and a
// late log that had one event before it began may have had the next. So a later split must rest on no guess.

// listingGate decides which of a room's splits may be listed as real.
type listingGate struct {
	*analysis
	first     *finding                 // the earliest split, unless it is in doubt
	firstOpen func() (*finding, error) // the earliest that isn't proved to have healed
}

// newListingGate takes all the splits in the range, also those that are held back.
func (a *analysis) newListingGate(current []*finding) (listingGate, error) {
	g := listingGate{analysis: a, firstOpen: sync.OnceValues(func() (*finding, error) {
		return a.ranking.earliest(slices.DeleteFunc(slices.Clone(current), func(found *finding) bool { return a.healer.healing(found) == report.Healed }))
	})}
	first, err := a.ranking.earliestSure(current)
	if first == nil {
		return g, err
	}
	doubt, err := a.gate.doubt(first)
	if doubt == nil {
		g.first = first
	}
	return g, err
}

// doubtListing returns why a split can be no more than a suspect, or nil.
func (g listingGate) doubtListing(found *finding) (*refusal, error) {
	if g.first != nil && found.listedAs() == g.first.listedAs() {
		return nil, nil
	}
	if r, err := g.gate.doubt(found); r != nil || err != nil {
		return r, err
	}
	if guessed, err := g.restsOnAGuess(cmp.Or(found.cause, found)); !guessed || err != nil {
		return nil, err
	}
	if lasting, err := g.outlastsAllBefore(found); lasting || err != nil {
		return nil, err
	}
	return undecided("an earlier split may explain it"), nil
}

// outlastsAllBefore reports whether a split lasts though all before it have healed, so that a verdict names it too.
func (g listingGate) outlastsAllBefore(found *finding) (bool, error) {
	if g.first == nil || g.healer.healing(found) != report.Unhealed {
		return false, nil
	}
	open, err := g.firstOpen()
	return open == found, err
}

// restsOnAGuess reports whether a split needs more than its own records, and no record proves how its lineages came there.
func (g listingGate) restsOnAGuess(found *finding) (bool, error) {
	if g.restsOnExpired(found) { // it was judged while its lineages were known
		return false, nil
	}
	switch found.Kind {
	case judge.UnequalStart:
		return true, nil
	case judge.Drift:
		traced, err := g.driftIsTraced(found)
		return !traced, err
	case judge.Content, judge.Disputed, judge.Misapplied:
		if !found.Shared {
			return !found.witnessedByAny() || g.assumesAValue(found) || slices.ContainsFunc(found.At[:], g.mayBeARedelivery), nil
		}
	}
	return slices.ContainsFunc(found.At[:], g.hasGuessedPast), nil
}

// witnessedByAny reports whether some pair's records show a split without the reducer.
func (found *finding) witnessedByAny() bool {
	return slices.ContainsFunc(found.sightings, func(s sighting) bool { return s.Witnessed })
}

// assumesAValue reports whether a split rests on a key that one record leaves out, and the two sides aren't known to have begun equal in it.
func (g listingGate) assumesAValue(found *finding) bool {
	if len(found.Unlisted[0])+len(found.Unlisted[1]) == 0 {
		return false
	}
	x, y := g.extent.At(found.At[0]), g.extent.At(found.At[1])
	if x == nil || y == nil {
		return true
	}
	beganApart := x.Root() != y.Root() && (x.Root().Restored() || y.Root().Restored())
	return beganApart || slices.ContainsFunc(found.At[:], g.hasGuessedPast)
}

// mayBeARedelivery reports whether a record changed nothing, in a log that may have had its event before it began.
func (g listingGate) mayBeARedelivery(at history.Place) bool {
	if !g.mayHaveBegunLate(at) {
		return false
	}
	e, _ := g.retained(at) // nothing unread convicts
	return e == nil || !e.Changed()
}

// driftIsTraced reports whether records say how the state that a drift is held against led to the one that shows it.
// Each restore between the two must name its source: even one that passes for a restart may be a resync, which undid an earlier drift.
func (g listingGate) driftIsTraced(drift *finding) (bool, error) {
	life := g.extent.At(drift.Shown())
	if life == nil || drift.Shared {
		return false, nil
	}
	from := g.extent.At(drift.Left)
	if len(drift.Keys) == 0 && life.Begins != drift.Shown() && drift.Since[drift.Side] > 0 { // two of its own hashes show it
		from = life
	}
	for ; life != from && life.Source != nil; life = life.Source {
		if named, err := g.namesSource(life); !named || err != nil {
			return false, err
		}
	}
	return life == from || !g.mayHaveBegunLate(life.Begins), nil
}

// hasGuessedPast reports whether a place's lineage passes through a guessed source or a merge, or may have begun late with no restore.
func (g listingGate) hasGuessedPast(at history.Place) bool {
	for life := g.extent.At(at); life != nil; life = life.Source {
		merged := life.Source == nil && life.Restored() && life.Base > 1 && g.extent.Intact()
		if life.Guessed || merged {
			return true
		}
	}
	return g.mayHaveBegunLate(at)
}

// mayHaveBegunLate reports whether a place's lineage has no opening restore, in a room that is known to be captured late or whose earliest split is in doubt.
func (g listingGate) mayHaveBegunLate(at history.Place) bool {
	return g.unstarted(at) != nil && (g.first == nil || g.capturedLate())
}
