package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
)

// The premises are argued for a split that no other precedes. A listing has later ones too, and those may be only
// an earlier one seen through a guess: a snapshot that carries its damage differs from a guessed source, and a
// late log that had one event before it began may have had the next. So a later split must rest on no guess.

// AdmitFirst puts the earliest split to the gate, as DoubtLater needs. It takes all in the range, also those that are held back.
func (g *Gate) AdmitFirst(current []*finding.Finding) error {
	first, err := g.Ranking.EarliestSure(current)
	if first == nil {
		return err
	}
	// Own hashes that may only echo a load say nothing of where a log began. That load's drift is then the first.
	if echo, err := g.noLoadPartedOwnHashes(first.Named()); err != nil {
		return err
	} else if echo != nil && slices.Contains(current, first) {
		return g.AdmitFirst(slices.DeleteFunc(slices.Clone(current), func(found *finding.Finding) bool { return found.ListedAs() == first.ListedAs() }))
	}
	doubt, err := g.Doubt(first)
	if doubt == nil {
		g.first = first
	}
	return err
}

// DoubtLater is Doubt for a split that others may precede. One that rests on a guess still passes if it outlasts them all.
func (g *Gate) DoubtLater(found *finding.Finding, outlastsAllBefore func(*finding.Finding) (bool, error)) (*ruling.Doubt, error) {
	if g.first != nil && found.ListedAs() == g.first.ListedAs() {
		return nil, nil
	}
	if r, err := g.Doubt(found); r != nil || err != nil {
		return r, err
	}
	if guessed, err := g.restsOnAGuess(found.Named()); !guessed || err != nil {
		return nil, err
	}
	if g.first != nil {
		if lasting, err := outlastsAllBefore(found); lasting || err != nil {
			return nil, err
		}
	}
	return ruling.Undecided("an earlier split may explain it"), nil
}

// restsOnAGuess reports whether a split needs more than its own records, and no record proves how its lineages came there.
func (g *Gate) restsOnAGuess(found *finding.Finding) (bool, error) {
	if g.RestsOnExpired(found) { // it was judged while its lineages were known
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
			return !found.WitnessedByAny() || g.assumesAValue(found) || slices.ContainsFunc(found.At[:], g.mayBeARedelivery), nil
		}
	}
	return slices.ContainsFunc(found.At[:], g.hasGuessedPast), nil
}

// assumesAValue reports whether a split rests on a key that one record leaves out, and the two sides aren't known to have begun equal in it.
func (g *Gate) assumesAValue(found *finding.Finding) bool {
	if len(found.Unlisted[0])+len(found.Unlisted[1]) == 0 {
		return false
	}
	x, y := g.Extent.At(found.At[0]), g.Extent.At(found.At[1])
	if x == nil || y == nil {
		return true
	}
	beganApart := x.Root() != y.Root() && (x.Root().Restored() || y.Root().Restored())
	return beganApart || slices.ContainsFunc(found.At[:], g.hasGuessedPast)
}

// mayBeARedelivery reports whether a record changed nothing, in a log that may have had its event before it began.
func (g *Gate) mayBeARedelivery(at history.Place) bool {
	if !g.mayHaveBegunLate(at) {
		return false
	}
	e, _ := g.Retained(at) // nothing unread convicts
	return e == nil || !e.Changed()
}

// driftIsTraced reports whether records say how the state that a drift is held against led to the one that shows it.
// Each restore between the two must name its source: even one that passes for a restart may be a resync, which undid an earlier drift.
func (g *Gate) driftIsTraced(drift *finding.Finding) (bool, error) {
	life := g.Extent.At(drift.Shown())
	if life == nil || drift.Shared {
		return false, nil
	}
	from := g.Extent.At(drift.Left)
	if len(drift.Keys) == 0 && life.Begins != drift.Shown() && drift.Since[drift.Side] > 0 { // two of its own hashes show it
		from = life
	}
	for ; life != from && life.Source != nil; life = life.Source {
		if named, err := g.NamesSource(life); !named || err != nil {
			return false, err
		}
	}
	return life == from || !g.mayHaveBegunLate(life.Begins), nil
}

// hasGuessedPast reports whether a place's lineage passes through a guessed source or a merge, or may have begun late with no restore.
func (g *Gate) hasGuessedPast(at history.Place) bool {
	for life := g.Extent.At(at); life != nil; life = life.Source {
		merged := life.Source == nil && life.Restored() && life.Base > 1 && g.Extent.Intact()
		if life.Guessed || merged {
			return true
		}
	}
	return g.mayHaveBegunLate(at)
}

// mayHaveBegunLate reports whether a place's lineage has no opening restore, in a room that is known to be captured late or whose earliest split is in doubt.
func (g *Gate) mayHaveBegunLate(at history.Place) bool {
	return g.Unstarted(at) != nil && (g.first == nil || g.CapturedLate())
}
