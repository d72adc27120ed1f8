package verdict

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/marks"
	"example.com/splitpoint/internal/timeline"
)

// eagerPages is how many pages of unhealed findings a query reads as a matter
// of course. With more, it first tries to do with the earliest.
const eagerPages = 3

// errPartial says that a thread must be examined again, with all its unhealed findings.
var errPartial = errors.New("the answer depends on findings that weren't read")

// thread is one stretch, with the findings on it: the sweeper's and the query's own.
type thread struct {
	examine.Stretch
	in    *inquiry
	logs  [2]*log
	turns [2]int // each life's place among its log's
	saved *marks.Stretch

	from       examine.Place
	upTo       examine.Clock  // the sweeper's findings count if they are from before this
	rangeFrom  examine.Clock  // windows before this lie wholly before the range
	outside    [2]history.Pos // where each side first leaves the events before the range
	sinceEnds  [2]history.Pos // and where it has had the last of them
	failure    error          // of a read that a filter made
	recalledTo examine.Clock  // see recall
	unsure     []unsureDamage
	exact      bool // recall won't do
	crowded    bool // recall is worth it even for a near cut: see showsOnlyDamage
	pages      map[int][]*examine.Finding
	laterHurt  map[string]bool // keys that the sweeper found more damage to, from upTo on; nil if that wasn't read
	fresh      []*examine.Finding
	own        []*examine.Finding // see examineRestores
	ledger     *examine.Ledger
	partial    bool
	empty      bool
	start      *history.Cut
	alike      []history.ID
}

// weave makes a thread for each pair of lives, and matches the book's stretches to them.
func (in *inquiry) weave() {
	in.threads, in.places, in.ranks = nil, map[placeKey]history.Pos{}, map[placeKey]history.Pos{}
	pace := &examine.Pace{}
	for i, a := range in.extent.logs {
		for _, b := range in.extent.logs[i+1:] {
			limit := cmp.Or(a.limit, b.limit)
			if b.limit != nil && b.limit != limit {
				limit = limit.Intersect(b.limit)
			}
			saved := slices.DeleteFunc(slices.Clone(in.book.Stretches), func(s *marks.Stretch) bool { return s.Replicas != [2]string{a.Replica, b.Replica} })
			for turnA, lifeA := range a.lives {
				for turnB, lifeB := range b.lives {
					t := &thread{in: in, logs: [2]*log{a, b}, turns: [2]int{turnA, turnB}, Stretch: examine.Stretch{
						Lives: [2]*timeline.Life{lifeA, lifeB}, Replayer: in.replayer, Pace: pace, Window: history.Pos(in.Window),
						Exhaustive: in.Exhaustive, Limit: limit, Stop: [2]history.Pos{a.stop, b.stop},
					}}
					if i := slices.IndexFunc(saved, t.continues); i >= 0 {
						t.saved = saved[i]
					}
					in.threads = append(in.threads, t)
				}
			}
		}
	}
}

// continues reports whether saved work is this thread's. Retention may have moved a life's base since.
func (t *thread) continues(s *marks.Stretch) bool {
	for side, life := range t.Lives {
		reached := s.At[2*side]
		if s.Bases[side] != life.Base && (life.Start != timeline.AfterExpiry || s.Bases[side] > life.Base || s.Empty) {
			return false
		}
		if !s.Empty && (s.At[side] < life.Base || reached > life.End) {
			return false
		}
	}
	return true
}

func (in *inquiry) eachThread(do func(*thread) error) error {
	if len(in.threads) == 1 {
		return do(in.threads[0])
	}
	var group errgroup.Group
	group.SetLimit(32)
	for _, t := range in.threads {
		group.Go(func() error { return do(t) })
	}
	return group.Wait()
}

// last reports whether the thread is between both replicas' last lives.
func (t *thread) last() bool {
	return t.turns[0] == len(t.logs[0].lives)-1 && t.turns[1] == len(t.logs[1].lives)-1
}

// examine finds the thread's findings, from the sweeper's last usable place on.
func (t *thread) examine(eager bool) error {
	ledger, done, err := t.prepare(eager)
	if err != nil || done {
		return err
	}
	idle := true // nothing can have changed the findings that weren't read
	t.start, err = t.Examine(t.in.ctx, t.from, func(r *examine.Result) error {
		idle = idle && r.Events == 0 && r.Calm()
		if examined := t.in.examined.Add(int64(r.Events)); t.in.Progress != nil && !r.Final {
			t.in.Progress(examined, max(examined, t.in.workload()))
		}
		if len(t.alike) == 0 {
			t.alike = r.Alike
		}
		ledger.Excuse(r, t.sweptSound)
		return ledger.Absorb(r)
	})
	if t.partial = t.partial && !idle; err == nil && !t.partial && ledger.Urgent() {
		err = ledger.Resolve()
	}
	t.fresh, t.ledger = ledger.Found, ledger
	return err
}

// workload estimates the events that the threads have to examine.
func (in *inquiry) workload() (events int64) {
	for _, t := range in.threads {
		first := t.Lives[0].Base
		if t.saved != nil {
			first = t.saved.At[0]
		}
		if t.saved == nil || !t.saved.Done {
			events += int64(min(t.Lives[0].End-first, t.Lives[1].End-t.Lives[1].Base))
		}
	}
	return events
}

// prepare sets where the examination starts, and returns a ledger that knows
// the damage there. It reports whether there is nothing left to examine.
func (t *thread) prepare(eager bool) (ledger *examine.Ledger, done bool, err error) {
	ledger, t.pages, t.fresh, t.partial, t.upTo, t.recalledTo = examine.NewLedger(&t.Stretch), map[int][]*examine.Finding{}, nil, false, 0, 0
	if t.ledger, t.laterHurt, t.unsure = nil, nil, nil; t.saved != nil && t.saved.Empty {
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

// unhealed reports whether a page has damage that the examination may yet heal.
func (t *thread) unhealed(page marks.Page) bool { return page.First < t.upTo && page.Healed >= t.upTo }

func (t *thread) unhealedPages() (pages []int) {
	for i, page := range t.saved.Pages {
		if t.unhealed(page) {
			pages = append(pages, i)
		}
	}
	return pages
}

// load reads pages, and winds their findings back to where the examination starts.
func (t *thread) load(pages []int) error {
	loaded := make([][]*examine.Finding, len(pages))
	var group errgroup.Group
	group.SetLimit(16)
	for n, i := range pages {
		group.Go(func() (err error) {
			loaded[n], err = t.in.book.Findings(t.in.ctx, t.saved.Pages[i])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for n, i := range pages {
		t.noteLaterHurt(loaded[n])
		t.pages[i] = slices.DeleteFunc(loaded[n], func(f *examine.Finding) bool { return f.Clock >= t.swept() })
		if t.recalledTo > 0 {
			t.pages[i] = t.recalled(t.pages[i])
		}
		for _, f := range t.pages[i] {
			if t.upTo != examine.Never {
				f.Rewind(t.swept())
			}
		}
	}
	return nil
}

// filter picks findings, and says which pages can hold any.
type filter struct {
	page    func(*thread, marks.Page) bool
	finding func(*thread, *examine.Finding) bool
	lasting bool // no finding that has healed passes
}

// earliest returns the findings that pass a filter and rank no later than a
// position, in order. If the position is zero it stops at the first rank found.
func (t *thread) earliest(want filter, through history.Pos) ([]*examine.Finding, error) {
	var found []*examine.Finding
	asked, narrowing := through, through == 0
	through = cmp.Or(through, history.MaxPos)
	consider := func(findings []*examine.Finding) {
		for _, f := range findings {
			if f.Rank.Pos <= through && want.finding(t, f) {
				if found = append(found, f); narrowing {
					through = f.Rank.Pos
				}
			}
		}
	}
	consider(t.fresh)
	consider(t.own)
	var pages []int
	for i := 0; t.upTo > 0 && i < len(t.saved.Pages); i++ {
		if page := t.saved.Pages[i]; page.First < t.swept() && want.page(t, page) {
			pages = append(pages, i)
		}
	}
	slices.SortStableFunc(pages, func(i, j int) int { return cmp.Compare(t.saved.Pages[i].Rank, t.saved.Pages[j].Rank) })
	for _, i := range pages {
		if t.saved.Pages[i].Rank > through {
			break
		}
		if _, loaded := t.pages[i]; !loaded {
			if t.partial && t.unhealed(t.saved.Pages[i]) {
				return nil, errPartial
			}
			if err := t.load([]int{i}); err != nil {
				return nil, err
			}
		}
		consider(t.pages[i])
	}
	found = slices.DeleteFunc(found, func(f *examine.Finding) bool { return f.Rank.Pos > through })
	if settled, err := t.settleUnsure(found); err != nil {
		return nil, err
	} else if settled {
		return t.earliest(want, asked)
	}
	if t.partial && slices.ContainsFunc(found, func(f *examine.Finding) bool { return f.Clock >= t.upTo }) {
		return nil, errPartial
	}
	if t.ledger != nil && !t.partial {
		if resolved, err := t.ledger.ResolveThrough(through, want.lasting); err != nil {
			return nil, err
		} else if resolved {
			t.fresh = t.ledger.Found
			return t.earliest(want, asked)
		}
	}
	slices.SortFunc(found, (*examine.Finding).Compare)
	return found, t.failure
}

// find is earliest, reading more of the sweeper's findings if that is what it takes.
func (t *thread) find(want filter, through history.Pos) ([]*examine.Finding, error) {
	found, err := t.earliest(want, through)
	if !errors.Is(err, errPartial) {
		return found, err
	}
	if t.worthAWait() {
		return nil, errCrowded
	}
	t.crowded = t.showsOnlyDamage()
	if err := t.examine(true); err != nil {
		return nil, err
	}
	if t.crowded && t.recalledTo > 0 {
		return t.find(want, through) // it may need replay after all
	}
	return t.earliest(want, through)
}
