package lineage

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// FirstSince returns the lineage's first record of a wanted event after a place in it, through a position of this life, or nil.
// It reads them all, since no search of cuts finds an event that a restore had claimed before it came.
func (life *Life) FirstSince(after history.Place, through history.Pos, wanted func(history.Dot) bool) (*timeline.Entry, error) {
	for e, err := range life.Root().tree.forest.Between(after, life.Place(through)) {
		if err != nil || e.Kind == history.Event && wanted(e.Dot) {
			return e, err
		}
	}
	return nil, nil
}
