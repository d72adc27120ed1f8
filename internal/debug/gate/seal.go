package gate

import (
	"slices"

	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
)

// A seal ends a run at an unknown place, so a parent that was on its way may have come in what is lost. If the log ends
// there, that is a missing range (see PastSeal). This file has the gate's premise for a log that went on from a snapshot.

// OutlastedTheSeal is the premise of a skip that its hole had lasted before a seal, or is still there after it.
func (g *Gate) OutlastedTheSeal(found *finding.Finding) (*ruling.Doubt, error) {
	if len(g.States) > 0 { // later records can't refuse a page
		return nil, nil
	}
	if !slices.ContainsFunc(g.Extent.Logs, func(l *facts.ComparedLog) bool { return len(l.Seals) > 0 }) {
		return nil, nil
	}
	return g.doubtEachHolder(found, func(e *facts.End, l facts.Lack) (*ruling.Doubt, error) {
		if young, err := g.SealedYoung(e.Life, l); !young || err != nil {
			return nil, err
		}
		if kept, err := g.keptPastTheSeal(e.Life, found); kept || err != nil {
			return nil, err
		}
		return ruling.Undecided("replica %q was sealed after position %d, while event %s may have been on its way: only its lost records could settle it, and a later --since asks about the rest",
			e.Life.Begins.Replica, e.Life.End, g.Origins.ID(l.Dot)), nil
	})
}

// keptPastTheSeal reports whether a skip lasts, and the snapshot after the seal has one of its keys just as the sealed life left it.
func (g *Gate) keptPastTheSeal(sealed *lineage.Life, skip *finding.Finding) (bool, error) {
	next := sealed.Next()
	if next == nil || g.Damage.SeemsHealed(skip) {
		return false, nil
	}
	uses, err := g.firstUses(next, skip.Keys)
	if err != nil {
		return false, err
	}
	for key, first := range uses {
		left, err := g.Extent.Left(key, sealed.Place(sealed.End))
		if err != nil {
			return false, err
		} else if left.Known && facts.HashFound(first, key) == left.Hash {
			return true, nil
		}
	}
	return false, nil
}
