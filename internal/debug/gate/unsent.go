package gate

import (
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/debug/timeline"
)

// noSourceIsOnItsWay is the premise of two snapshots that start unequal, or of a skip that only a snapshot of unknown source shows:
// no open log has yet to reach its cut. Its next records may lead there, by way of the fault.
func (g *Gate) noSourceIsOnItsWay(found *finding.Finding) (*ruling.Doubt, error) {
	life := g.Extent.At(found.Shown())
	skipAtARoot := found.Kind == judge.Skip && life != nil && life.Source == nil && life.Begins == found.Shown()
	if found.Kind != judge.UnequalStart && !skipAtARoot || life == nil || !life.Restored() {
		return nil, nil
	}
	behind, err := silence.LogsBehind(g.Extent.Forest, life, func(l *timeline.Log) bool { return !l.Ended() })
	if len(behind) == 0 {
		return nil, err
	}
	return ruling.Undecided("the snapshot at position %d of replica %q may come from %q, whose log has yet to reach its cut: those records settle it",
		life.Base, life.Begins.Replica, behind[0].Replica), nil
}
