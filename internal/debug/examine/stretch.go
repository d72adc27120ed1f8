// Package examine finds every split between two replicas.
//
// Busy replicas never pass through the same cut, so matching cuts are
// constructed. Side 0's log is divided at fixed positions, and each prefix is a
// cut. A window is the events between two such cuts. On side 1 they lie mixed
// with a few from the window before (p) and the window after (n):
//
//	side 0:        | a b c d e f |
//	side 1:    a p | c b d f n e |
//
// Windows are independent, and are examined in parallel, in three steps.
//
//  1. Each event's two records are compared. If they agree on the values before
//     and after, that confirms both. If not, both are replayed (events.go).
//  2. Each key's touches are divided into slots: the shortest runs in which both
//     sides applied the same events. At the end of a slot the sides must hold the
//     same value. Where a window's edge cuts a slot, side 1's value at the edge is
//     constructed by replay (slots.go).
//  3. Where a slot ends unequal, its events are replayed in both orders, and one
//     order is turned into the other until a swap changes the result (explain.go, order.go).
//
// A Ledger then takes the windows in order, and follows the damage of each
// finding until it heals. The results depend only on the two logs, never on
// batching or on where an earlier run stopped.
package examine

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// DefaultWindow is the distance between constructed cuts. A query examines half
// a window on average, and each cut costs some tens of replays.
const DefaultWindow = 512

// ErrStale says that a replica has applied an event which it was taken to have
// skipped, so that work done up to the starting boundary is void.
var ErrStale = errors.New("a skipped event was applied after all")

// Stretch is the events that two lives have in common.
type Stretch struct {
	Lives      [2]*timeline.Life
	Replayer   *replay.Replayer
	Pace       *Pace
	Window     history.Pos
	Exhaustive bool // replay confirmed events too
	SkipRagged bool // leave a ragged window that follows others to a later run

	// Limit, if set, is the cut at which the range ends, and Stop each side's
	// last position for repeats and checks, which no cut can place.
	Limit *history.Cut
	Stop  [2]history.Pos

	// MaxRecords, if set, bounds the records in memory, at about 600 bytes each. See ErrTooWide.
	MaxRecords int
	// WideTurns, if set, bounds how many of the stretches that share it have a wide window at once.
	WideTurns *semaphore.Weighted

	paced  int     // events, for Pace
	ledger *Ledger // the newest made for it
}

// Boundary is a constructed cut between two windows.
type Boundary struct {
	From [2]history.Pos // each side's records up to here are in the cut
	Seen history.Pos    // side 1 has all of the cut by here
}

// Clock is that of the window which starts at the boundary.
func (b Boundary) Clock() Clock { return Clock(b.From[0] + b.From[1] + 1) }

// Place is all that it takes to go on from a boundary.
type Place struct {
	Boundary
	Progress [2]*history.Progress // at From
	// Start is the cut at which the stretch began, kept only after a gap.
	Start *history.Cut
	// Adrift says that one side never gets all that the other began with, so
	// that their values can't be compared, and only replay can find a split.
	Adrift bool
	// Opening marks the first boundary, where one side may have yet to reach the other's base.
	Opening bool
	// Even says that Begin found the sides' states equal.
	Even bool
	// Veiled says that a fault next to where retention begins kept Begin from comparing them.
	Veiled bool
	// Counted is how far each side's repeats are part of that equality, and so no split.
	Counted [2]history.Pos
}

// Cut returns the events before the place.
func (p Place) Cut() *history.Cut { return p.Progress[0].Cut.Union(p.Progress[1].Cut) }

// Result is what one window showed. Only its findings may be kept past the call that it is handed to.
type Result struct {
	From, To Boundary
	// Settled says that more data is not expected to turn a skipped event into a late one.
	Settled bool
	Final   bool
	// Ragged says that a final window ends at a constructed cut, so more data would change it.
	Ragged   bool
	Events   int
	Findings []*Finding
	Alike    []history.ID // some events that both sides got wrong

	steps  []step
	quiet  []sighting
	seenIn *window // for quiet
}

// Calm reports whether the window showed nothing amiss.
func (r *Result) Calm() bool {
	return len(r.Findings) == 0 && !slices.ContainsFunc(r.steps, func(s step) bool { return s.start != 0 || s.end != 0 })
}

// Examine hands each window's result to take, in order, and returns the cut at
// which the stretch began, grown by any events presumed to lie in a gap.
func (s *Stretch) Examine(ctx context.Context, from Place, take func(*Result) error) (*history.Cut, error) {
	s.paced = int(from.Progress[0].Cut.Size())
	a, err := newAligner(s, from)
	if err != nil {
		return nil, err
	}
	if s.WideTurns != nil {
		var taken bool
		defer func() {
			if taken {
				s.WideTurns.Release(1)
			}
		}()
		a.widen = sync.OnceValue(func() error {
			s.Pace.leave(s) // whoever has the turn mustn't wait for us
			err := s.WideTurns.Acquire(ctx, 1)
			taken = err == nil
			return err
		})
	}
	w, err := a.next()
	if err != nil {
		return nil, err
	}
	if w.Final { // the usual case for the sweeper, and not worth a pipeline
		if err := w.examine(); err != nil {
			return nil, err
		}
		return a.start, take(w.Result)
	}
	err = s.pipeline(ctx, a, w, take)
	return a.start, err
}

// PlaceAt works out the place at a boundary, from another place in the stretch.
func (s *Stretch) PlaceAt(near Place, b Boundary) (Place, error) {
	place := Place{Boundary: b, Start: near.Start, Adrift: near.Adrift}
	err := bothSides(func(side int) (err error) {
		place.Progress[side], err = s.Lives[side].Log.Advance(near.Progress[side], b.From[side])
		return err
	})
	return place, err
}

// bothSides overlaps the two sides' round trips.
func bothSides(do func(side int) error) error {
	other := make(chan error, 1)
	go func() { other <- do(1) }()
	err := do(0)
	if otherErr := <-other; err == nil {
		return otherErr
	}
	return err
}
