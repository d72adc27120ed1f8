package gate

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
)

// noVoterDrifted is the premise of a replica that others outvote by their own hashes. Their later records may show that they
// are the ones that drifted, and the pass finds that only if the outvoted replica has those events too, and hasn't drifted alike by then.
func (g *Gate) noVoterDrifted(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.OwnDrift || g.Extent.At(found.Blamed) == nil {
		return nil, nil
	}
	for _, side := range finding.OrderedSides(found) {
		voter := side.At[side.Index]
		if voter.Replica == found.Blamed.Replica {
			continue
		}
		if sound, err := g.checkedAcross(side.Agreed[side.Index], voter); err != nil {
			return nil, err
		} else if sound {
			continue
		}
		shown, err := g.DriftAcross(voter)
		if err != nil {
			return nil, err
		} else if shown != nil {
			return ruling.Undecided("replica %q is outvoted by %q, whose position %d shows a drift that may be why: if the first is behind, ask again once it has caught up",
				found.Blamed.Replica, voter.Replica, shown.Pos), nil
		}
	}
	return nil, nil
}

// checkedAcross reports whether a life's checks rule out a drift between two places:
// each has the hash that the records lead to, through the first that isn't before the second place.
func (g *Gate) checkedAcross(since, at history.Place) (bool, error) {
	life := g.Extent.At(at)
	if life == nil {
		return false, nil
	}
	from := life.Base
	if g.Extent.At(since) == life {
		from = max(from, since.Pos)
	}
	start, err := life.Log.ProgressAt(from)
	if err != nil {
		return false, err
	}
	running := start.State
	for e, err := range life.Log.Scan(from+1, life.Stop) {
		switch {
		case err != nil || e.Whole():
			return false, err
		case e.Kind == history.Event:
			running = running.After(e.Record)
		case e.Extra.State != running:
			return false, nil
		case e.Pos >= at.Pos:
			return true, nil
		}
	}
	return false, nil
}
