package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
)

// A seal ends a run at an unknown place, so a parent that was on its way may have come in what is lost. If the log ends
// there, that is a missing range (see pastSeal). This file has the gate's premise for a log that went on from a snapshot.

// outlastedTheSeal is the premise of a skip that its hole had lasted before a seal, or is still there after it.
func (g *gate) outlastedTheSeal(found *finding) (*refusal, error) {
	if len(g.States) > 0 { // later records can't refuse a page
		return nil, nil
	}
	if !slices.ContainsFunc(g.extent.logs, func(l *comparedLog) bool { return len(l.Seals) > 0 }) {
		return nil, nil
	}
	return g.doubtEachHolder(found, func(e *end, l lack) (*refusal, error) {
		if young, err := g.sealedYoung(e.life, l); !young || err != nil {
			return nil, err
		}
		if kept, err := g.keptPastTheSeal(e.life, found); kept || err != nil {
			return nil, err
		}
		return undecided("replica %q was sealed after position %d, while event %s may have been on its way: only its lost records could settle it, and a later --since asks about the rest",
			e.life.Begins.Replica, e.life.End, g.origins.ID(l.dot)), nil
	})
}

// sealedYoung reports whether a life ends at a seal, before its own records or a sweeper had seen a hole last.
func (g *gate) sealedYoung(life *lineage.Life, l lack) (bool, error) {
	if !slices.Contains(life.Log.Seals, life.End) {
		return false, nil
	}
	// A later hole that has lasted speaks for this one, unless it lies past the seal.
	speaksForIt := func(h hole) bool {
		return h.Lasted && h.At.Replica == l.shown.Replica && h.At.Pos >= l.shown.Pos && life.Through(life.End, h.At)
	}
	if slices.ContainsFunc(readListed(g.book.Listing).Holes, speaksForIt) {
		return false, nil
	}
	shown, err := g.retained(l.shown)
	if shown == nil {
		return false, err
	}
	if shown.Log != life.Log { // it inherited the hole, and two clocks are never compared
		if shown, err = life.Log.At(life.Base); err != nil {
			return false, err
		}
	}
	lasted, err := scope.ProvedAge(shown, life.End)
	return err == nil && lasted < holeGrace, err
}

// sealedBetween reports whether a log was sealed between one record and a later one.
func (x *extent) sealedBetween(at history.Place, later history.Pos) bool {
	l, err := x.Log(at.Replica)
	return err == nil && slices.ContainsFunc(l.Seals, func(seal history.Pos) bool { return at.Pos <= seal && seal < later })
}

// keptPastTheSeal reports whether a skip lasts, and the snapshot after the seal has one of its keys just as the sealed life left it.
func (g *gate) keptPastTheSeal(sealed *lineage.Life, skip *finding) (bool, error) {
	next := sealed.Next()
	if next == nil || g.damage.seemsHealed(skip) {
		return false, nil
	}
	uses, err := g.firstUses(next, skip.Keys)
	if err != nil {
		return false, err
	}
	for key, first := range uses {
		left, err := g.extent.Left(key, sealed.Place(sealed.End))
		if err != nil {
			return false, err
		} else if left.Known && hashFound(first, key) == left.Hash {
			return true, nil
		}
	}
	return false, nil
}
