package verdict

import (
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// noSourceIsOnItsWay is the premise of two snapshots that start unequal: no open log has yet to reach their cut.
// Its next records may lead to one of them, by way of the event by which they differ.
func (g *gate) noSourceIsOnItsWay(found *finding) (*refusal, error) {
	life := g.extent.At(found.Shown())
	if found.Kind != judge.UnequalStart || life == nil || !life.Restored() {
		return nil, nil
	}
	behind, err := g.openLogBehind(life)
	if behind == "" {
		return nil, err
	}
	return undecided("the snapshot at position %d of replica %q may come from %q, whose log has yet to reach its cut: those records settle it",
		life.Base, life.Begins.Replica, behind), nil
}

// openLogBehind returns a replica whose open log has only some of the events that a life began with, or none.
func (g *gate) openLogBehind(life *lineage.Life) (string, error) {
	first, err := life.First()
	if err != nil {
		return "", err
	}
	for _, other := range g.extent.Lives {
		if ended(other.Log) || other.Log.End == 0 || other.End < other.Log.End {
			continue
		}
		last, err := other.Last()
		if err != nil {
			return "", err
		}
		if first.Cut.Contains(last.Cut) && !last.Cut.Contains(first.Cut) {
			return other.Log.Replica, nil
		}
	}
	return "", nil
}

// namedSourceHasCome is the premise of a drift from a guessed source: the restore names no other, whose records can't be read.
// Those may show that it never had some event which its cut claims, or how it came to differ.
func (g *gate) namedSourceHasCome(found *finding) (*refusal, error) {
	if guessed := g.guessUnder(found); awaitsSource(guessed) {
		return awaitSource(guessed), nil
	}
	return nil, nil
}
