package verdict

import (
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// noSourceIsOnItsWay is the premise of two snapshots that start unequal: no open log has yet to reach their cut.
// Its next records may lead to one of them, by way of the event by which they differ.
func (g *gate) noSourceIsOnItsWay(found *finding) (*refusal, error) {
	life := g.extent.At(found.Shown())
	if found.Kind != judge.UnequalStart || life == nil || !life.Restored() {
		return nil, nil
	}
	behind, err := g.extent.logsBehind(life, func(l *timeline.Log) bool { return !l.Ended() })
	if len(behind) == 0 {
		return nil, err
	}
	return undecided("the snapshot at position %d of replica %q may come from %q, whose log has yet to reach its cut: those records settle it",
		life.Base, life.Begins.Replica, behind[0].Replica), nil
}

// namedSourceHasCome is the premise of a drift from a guessed source: the restore names no other, whose records can't be read.
// Those may show that it never had some event which its cut claims, or how it came to differ.
func (g *gate) namedSourceHasCome(found *finding) (*refusal, error) {
	if guessed := g.guessUnder(found); awaitsSource(guessed) {
		return awaitSource(guessed), nil
	}
	return nil, nil
}
