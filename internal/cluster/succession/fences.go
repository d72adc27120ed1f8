package succession

import (
	"slices"

	"example.com/splitpoint/history"
)

// applyFences limits the runs of a release in which an opening stopped the writers
// before it, and superseded whatever they had left unacknowledged past its base.
func (l *Log) applyFences() {
	var heir *Run
	unfenced := false
	for _, r := range slices.Backward(l.Runs) {
		switch {
		case !r.Fencing || (heir == nil && !r.begun()):
		case heir == nil:
			heir, unfenced = r, r.Unfenced
		case r.Epoch == heir.Base.Epoch:
			if !unfenced {
				r.limit = min(heir.limit, heir.Base.Pos)
			}
			heir, unfenced = r, r.Unfenced
		case !unfenced:
			r.limit, unfenced = 0, r.Unfenced && r.Base == heir.Base && r.begun()
		}
	}
}

// liftFences gives the records that such a run had left in a spool their place after all.
// They are acknowledged, so they count like any late tail, and move the runs after them alike.
func (l *Log) liftFences() {
	pushed := false
	for _, r := range l.Runs {
		if r.pushed = pushed && r.Fencing; r.Fencing && r.Late && max(r.Last.To, r.End) > r.limit {
			r.limit, r.revived, pushed = history.MaxPos, true, pushed || !r.Numbered
		}
	}
}

// fence ends the runs before one of that release, but for those that have gone on since.
// It reports whether its base has.
func (l *Log) fence(r *Run) (lifted bool) {
	parent := l.Run(r.Base.Epoch)
	if lifted = parent != nil && parent.revived; r.Last.To > 0 && !lifted {
		l.End = l.Tip.Pos
	}
	if !r.Unfenced {
		l.Open = slices.DeleteFunc(l.Open, func(open *Run) bool { return !open.revived })
	}
	return lifted
}
