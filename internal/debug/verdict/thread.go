package verdict

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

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
	astride    []*examine.Finding // recalled, and may lie on either side of the range's end
	exact      bool               // recall won't do
	crowded    bool               // recall is worth it even for a near cut: see showsOnlyDamage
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

// opposite returns the life that the thread compares with one of its two.
func (t *thread) opposite(life *timeline.Life) *timeline.Life {
	return t.Lives[1-slices.Index(t.Lives[:], life)]
}

// partlyExpired reports whether either log has records past retention.
func (t *thread) partlyExpired() bool { return t.logs[0].Expired+t.logs[1].Expired > 0 }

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
		first, last := t.Lives[0].Base, t.Lives[0].End
		if t.saved != nil {
			first = t.saved.At[0]
		}
		if t.Limit != nil {
			last = min(last, history.Pos(t.Limit.Size()))
		}
		if (t.saved == nil || !t.saved.Done) && first < last {
			events += int64(min(last-first, t.Lives[1].End-t.Lives[1].Base))
		}
	}
	return events
}
