package verdict

import (
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/pass"
)

// A long pass needs no book to make haste (examine_haste.go). Once it has found a split that has lasted for a while,
// only what precedes that needs the reducer. Should all such splits heal, it goes back to where its haste began.

const (
	// reviewRounds is how many rounds' worth of events lie between two looks at a pass.
	reviewRounds = 16
	// mostHastySplits is how many a pass may have found, and still make haste. To show that the answer stands takes reads for each.
	mostHastySplits = 1 << 10
)

// lookout decides when a query's pass makes haste.
type lookout struct {
	in    *inquiry
	p     *pass.Pass
	total int64 // records in range
	due   int64 // the records read at the next look

	frontier *facts.Frontier // nil unless the pass makes haste
	lasting  []history.Place // the splits that had lasted at the last look, or on which the haste rests
	lanes    []history.Place // where the pass stood then
	careful  *pass.State     // from before the haste, or nil
}

// newLookout returns one that never looks if the pass makes haste already, or may not. A page and a range's start bear on which splits count.
func (in *inquiry) newLookout(p *pass.Pass, total int64) *lookout {
	wantsLaterSplits := in.needsEverySplit || in.Exhaustive || in.Oracle || in.Incident != IncidentName{}
	l := &lookout{in: in, p: p, total: total, frontier: in.hasteFrom(p)}
	if p.Hasty() || in.way != byShortCuts || wantsLaterSplits || len(in.States) > 0 || !in.Since.IsZero() {
		l.due = math.MaxInt64
	}
	return l
}

// review follows each round, and keeps the frontier true.
func (l *lookout) review() error {
	if l.p.Read() < l.due {
		return nil
	}
	lanes := l.p.Lanes()
	stride := int64(reviewRounds * l.in.pace() * uint64(len(lanes)))
	if l.due = l.p.Read() + stride; l.due+stride > l.total { // too little is left to gain from a change
		return nil
	}
	lasting := l.p.Lasting(mostHastySplits)
	if len(lasting)+len(l.p.Closed) >= mostHastySplits {
		lasting = nil
	}
	lasted := slices.DeleteFunc(l.lasting, func(at history.Place) bool { return !slices.Contains(lasting, at) })
	switch {
	case l.careful != nil && len(lasted) == 0:
		return l.goBack()
	case l.careful != nil:
		l.lasting = lasted
	case len(lasted) > 0 && l.hasMatchedPastLastLook() && l.in.isOnRecord(l.p.Frontier()):
		l.careful, l.lasting = l.p.Clone(), lasted
		l.p.MakeHaste()
		l.frontier = l.in.hasteFrom(l.p)
	default:
		l.lasting, l.lanes = lasting, lanes
	}
	return nil
}

// hasMatchedPastLastLook reports whether no record that had been read by then still waits.
func (l *lookout) hasMatchedPastLastLook() bool {
	return !slices.ContainsFunc(l.p.Frontier(), func(at history.Place) bool {
		return slices.ContainsFunc(l.lanes, func(then history.Place) bool { return at.Replica == then.Replica && at.Pos < then.Pos })
	})
}

// goBack has the pass go over all again that it took in haste. The next look is no sooner than it would have been.
func (l *lookout) goBack() error {
	l.p.Rest()
	l.p.State, l.careful, l.lasting, l.frontier = l.careful, nil, nil, nil
	if err := l.p.Bind(l.in.extent.Forest); err != nil {
		return err
	}
	l.frontier = l.in.hasteFrom(l.p) // the book may allow it here
	return nil
}
