package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/format/source"
)

// StandsOutsideWindow reports whether a split that bisection has found needs no full pass. It was judged as a page, on a window
// that hides how its logs began and ended. So its own records must rule out a late start, a drift must rest on no cut, and a skip must be far from any seal.
func StandsOutsideWindow(in *facts.Input, found *finding.Finding) (bool, error) {
	g := New(finding.None(in))
	if doubt, err := g.beganFromNoStoredState(found); doubt != nil || err != nil {
		return false, err
	}
	holdsEvents := func(at history.Place) bool { return g.Extent.At(at) != nil && g.Extent.At(at).Restored() }
	if slices.ContainsFunc(g.equalByCuts(found), holdsEvents) { // any later record may show that such a cut claims too much
		return false, nil
	}
	lacks, err := g.Lacks(found.Split)
	if len(lacks) == 0 {
		return err == nil, err
	}
	for _, l := range lacks {
		life := g.Extent.At(l.Shown)
		mayHaveLostIt := life.Log.Tail == source.Sealed || life.Log.Tail == source.Excerpt
		if left, err := g.Youth(l); err != nil || mayHaveLostIt && left > 0 {
			return false, err
		}
		if young, err := g.SealedYoung(life, l); young || err != nil {
			return false, err
		}
	}
	if s := g.SearchStart(found.Shown()); s != nil && found.Kind == judge.Skip {
		return provesAny(found, s.restoreLackedIt, s.cameLater, s.hashShowsEmptyStart, s.equalBeforeIt)
	}
	return true, nil
}
