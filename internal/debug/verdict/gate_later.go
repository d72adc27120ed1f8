package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// The premises are argued for a split that no other precedes. A listing has later ones too, and those may be only
// an earlier one seen through a guess: a snapshot that carries its damage differs from a guessed source, and a
// late log that had one event before it began may have had the next. So a later split must rest on no guess.

// admitFirst puts the earliest split to the gate, as doubtLater needs. It takes all in the range, also those that are held back.
func (g *gate) admitFirst(current []*finding) error {
	first, err := g.ranking.earliestSure(current)
	if first == nil {
		return err
	}
	doubt, err := g.doubt(first)
	if doubt == nil {
		g.first = first
	}
	return err
}

// doubtLater is doubt for a split that others may precede. One that rests on a guess still passes if it outlasts them all.
func (g *gate) doubtLater(found *finding, outlastsAllBefore func(*finding) (bool, error)) (*refusal, error) {
	if g.first != nil && found.listedAs() == g.first.listedAs() {
		return nil, nil
	}
	if r, err := g.doubt(found); r != nil || err != nil {
		return r, err
	}
	if guessed, err := g.restsOnAGuess(cmp.Or(found.cause, found)); !guessed || err != nil {
		return nil, err
	}
	if g.first != nil {
		if lasting, err := outlastsAllBefore(found); lasting || err != nil {
			return nil, err
		}
	}
	return undecided("an earlier split may explain it"), nil
}

// restsOnAGuess reports whether a split needs more than its own records, and no record proves how its lineages came there.
func (g *gate) restsOnAGuess(found *finding) (bool, error) {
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
func (g *gate) assumesAValue(found *finding) bool {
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
func (g *gate) mayBeARedelivery(at history.Place) bool {
	if !g.mayHaveBegunLate(at) {
		return false
	}
	e, _ := g.retained(at) // nothing unread convicts
	return e == nil || !e.Changed()
}

// driftIsTraced reports whether records say how the state that a drift is held against led to the one that shows it.
// Each restore between the two must name its source: even one that passes for a restart may be a resync, which undid an earlier drift.
func (g *gate) driftIsTraced(drift *finding) (bool, error) {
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
func (g *gate) hasGuessedPast(at history.Place) bool {
	for life := g.extent.At(at); life != nil; life = life.Source {
		merged := life.Source == nil && life.Restored() && life.Base > 1 && g.extent.Intact()
		if life.Guessed || merged {
			return true
		}
	}
	return g.mayHaveBegunLate(at)
}

// mayHaveBegunLate reports whether a place's lineage has no opening restore, in a room that is known to be captured late or whose earliest split is in doubt.
func (g *gate) mayHaveBegunLate(at history.Place) bool {
	return g.unstarted(at) != nil && (g.first == nil || g.capturedLate())
}
