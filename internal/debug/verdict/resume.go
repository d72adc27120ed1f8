package verdict

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
)

// A thread's examination starts at the sweeper's last boundary inside the range, or else at the beginning.

// prepare sets where the examination starts, and returns a ledger that knows
// the damage there. It reports whether there is nothing left to examine.
func (t *thread) prepare(eager bool) (ledger *examine.Ledger, done bool, err error) {
	ledger, t.pages, t.fresh, t.partial, t.upTo, t.recalledTo = examine.NewLedger(&t.Stretch), map[int][]*examine.Finding{}, nil, false, 0, 0
	if t.ledger, t.laterHurt, t.unsure, t.astride = nil, nil, nil, nil; t.saved != nil && t.saved.Empty {
		t.empty = true
		return ledger, true, nil
	}
	if t.saved != nil {
		if done, err = t.resume(); err != nil {
			return nil, false, err
		}
	}
	if t.upTo == 0 {
		done, err = t.begin(ledger)
		return ledger, done, err
	}

	if len(t.saved.Pages) > eagerPages {
		if err := t.findRangeStart(); err != nil {
			return nil, false, err
		}
	}
	var unhealed []int
	if !done {
		unhealed = t.unhealedPages()
	}
	if t.partial = !eager && len(unhealed) > eagerPages; t.partial {
		unhealed = slices.DeleteFunc(unhealed, func(i int) bool { return t.saved.Pages[i].Last < t.rangeFrom })
		slices.SortStableFunc(unhealed, func(i, j int) int { return cmp.Compare(t.saved.Pages[i].Rank, t.saved.Pages[j].Rank) })
		unhealed = unhealed[:min(len(unhealed), eagerPages)]
		slices.Sort(unhealed)
	}
	wanted := unhealed
	if later := t.laterPages(); !done && !t.partial && len(later) <= eagerPages && t.upTo < t.saved.At.Boundary().Clock() {
		wanted, t.laterHurt = slices.Concat(unhealed, later), map[string]bool{}
	}
	if err := t.load(wanted); err != nil {
		return nil, false, err
	}
	for _, i := range unhealed {
		for _, f := range t.pages[i] {
			ledger.Adopt(f)
		}
	}
	return ledger, done, nil
}

// findRangeStart works out which windows lie wholly before --since or retention.
func (t *thread) findRangeStart() error {
	var within [2]history.Pos
	for side, l := range t.logs {
		if within[side] = max(l.first, l.Expired+1) - 1; l.first == 0 && t.in.extent.since != nil {
			within[side] = history.MaxPos
		}
	}
	at, found, err := t.boundaryInside(t.in.extent.since, within)
	if found && err == nil && at.From[0] > 0 {
		// Further, since a window may find a drift at a later one's event that side 1 applied early.
		at, found, err = t.boundaryInside(nil, [2]history.Pos{at.From[0] - 1, at.From[1]})
	}
	if found {
		t.rangeFrom = at.Clock()
	}
	return err
}

func (t *thread) begin(ledger *examine.Ledger) (empty bool, err error) {
	_, common, adrift, err := t.Bounds()
	if t.empty = err == nil && adrift && common.Size() == 0; t.empty || err != nil {
		return true, err
	}
	var opening *examine.Finding
	if t.from, opening, err = t.Begin(); opening != nil {
		ledger.Add(opening)
	}
	return false, err
}

// resume picks the sweeper's last boundary inside the range, if there is one.
func (t *thread) resume() (done bool, err error) {
	if t.from, err = t.saved.Place(t.in.extent.room.Origins); err != nil {
		return false, err
	}
	if t.from.Adrift && !t.saved.Done {
		if _, _, adrift, err := t.Bounds(); !adrift {
			return false, cmp.Or(err, examine.ErrStale)
		}
	}
	t.endAtMarks()
	inside := t.from.From[0] <= t.Stop[0] && t.from.Seen <= t.Stop[1]
	if t.Limit == nil || inside && t.Limit.Contains(t.from.Progress[0].Cut) && t.Limit.Contains(t.from.Progress[1].Cut) {
		if t.upTo = t.from.Clock(); t.saved.Done {
			t.upTo = examine.Never
		}
		t.start = t.from.Start
		return t.saved.Done, nil
	}
	// The lives' ends are near the sweeper's place, and far from the one about to be chosen.
	for side, life := range t.Lives {
		life.Expect(t.from.Progress[side])
	}
	at, found, err := t.boundaryInside(t.Limit, t.Stop)
	if found && err == nil && at.From[0] >= t.Lives[0].Base && at.From[1] >= t.Lives[1].Base {
		// The place is worked out meanwhile, since it is nearly always needed.
		var place examine.Place
		var group errgroup.Group
		near := t.from
		group.Go(func() (err error) {
			place, err = t.PlaceAt(near, at)
			return err
		})
		done, err = t.recall(at)
		t.upTo, err = at.Clock(), cmp.Or(err, group.Wait())
		t.from = place
	}
	return done, err
}

// boundaryInside finds the sweeper's last boundary within two positions and a cut, if one is given.
func (t *thread) boundaryInside(cut *history.Cut, within [2]history.Pos) (examine.Boundary, bool, error) {
	if cut != nil {
		// Side 1 counts too, since a window takes in the events that side 0 will only later be seen to skip.
		hint := min(within[0], within[1], history.Pos(cut.Size()))
		var group errgroup.Group
		for side, life := range t.Lives {
			group.Go(func() error {
				outside, found, err := life.FirstOutside(cut, hint)
				if found {
					within[side] = min(within[side], outside-1)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return examine.Boundary{}, false, err
		}
	}
	return t.in.book.BoundaryBefore(t.in.ctx, t.saved, within)
}
