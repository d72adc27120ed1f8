package verdict

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// preload reads on from the sweeper's places just before the anchors. That serves the examination and every check.
func (x *extent) preload(book *marks.Book) {
	const straddle = 4096
	after := map[*timeline.Log]history.Pos{}
	for _, l := range x.logs {
		anchor := book.Anchors[l.Replica].Pos
		from := anchor
		for _, s := range book.Stretches {
			if side := slices.Index(s.Replicas[:], l.Replica); side >= 0 && !s.Done && s.At[side]+straddle > anchor {
				from = min(from, s.At[side])
			}
		}
		if anchor > 0 && from < l.End {
			after[l.Log] = from
		}
	}
	x.room.Preload(after)
}

// checkAnchors discards work that rests on other records than the logs hold now.
func (x *extent) checkAnchors(book *marks.Book) error {
	holds := make([]bool, len(x.logs))
	var checks errgroup.Group
	for i, l := range x.logs {
		anchor := book.Anchors[l.Replica]
		checks.Go(func() error {
			if holds[i] = anchor.Pos == 0; anchor.Pos > 0 && anchor.Pos <= l.End && len(l.Lacks(anchor.Pos, anchor.Pos)) == 0 {
				chain, err := l.ChainAt(anchor.Pos)
				if holds[i] = chain == anchor.Chain; err != nil {
					return err
				}
			}
			if !holds[i] {
				anchor.Restarts = nil
			}
			return l.FindRestarts(anchor.Restarts)
		})
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	for i, l := range x.logs {
		if !holds[i] {
			delete(book.Anchors, l.Replica)
			book.Discard(func(s *marks.Stretch) bool { return slices.Contains(s.Replicas[:], l.Replica) })
		}
	}
	return nil
}
