package timeline

import (
	"cmp"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
)

// Life is a part of a log that is whole, and in which the cut only grows. A
// restore or a missing range ends one life and starts the next.
type Life struct {
	Log       *Log
	Base, End history.Pos // its records are those after Base, through End
	Start     Start
	Previous  *Life // nil for the first
	Replaced  bool  // a restore follows, so End is final

	base, final func() (*history.Progress, error)
	near        atomic.Pointer[history.Progress]
	places      wait.Memo[sought, located]
}

// Start is how a life began.
type Start uint8

// The ways in which a life begins.
const (
	Born        Start = iota // from the empty state
	Restored                 // from a snapshot: the record at Base
	AfterGap                 // from a state and a cut that weren't captured
	AfterExpiry              // where retention begins
)

// FindRestarts fills in Restarts, reading the log only for restores that known doesn't cover.
func (l *Log) FindRestarts(known map[history.Pos]bool) error {
	same := make([]bool, len(l.Restores))
	var group errgroup.Group
	group.SetLimit(16)
	for i, pos := range l.Restores {
		var given bool
		if same[i], given = known[pos]; given || len(l.Lacks(pos, pos)) > 0 {
			continue
		}
		group.Go(func() error {
			before, err := l.ProgressAt(pos - 1)
			if err != nil {
				return err
			}
			after, err := l.Advance(before, pos)
			same[i] = err == nil && !before.Blind && before.State == after.State && before.Cut.Contains(after.Cut) && after.Cut.Contains(before.Cut)
			return err
		})
	}
	err := group.Wait()
	l.Restarts = make(map[history.Pos]bool, len(same))
	for i, pos := range l.Restores {
		l.Restarts[pos] = same[i]
	}
	return err
}

// Lives splits the log, as far as end, into lives.
func (l *Log) Lives(end history.Pos) []*Life {
	type edge struct {
		from, to history.Pos
		start    Start
	}
	var edges []edge
	for _, m := range l.Missing {
		edges = append(edges, edge{m.From, cmp.Or(m.To, l.End), AfterGap})
	}
	for _, pos := range l.Restores {
		if !l.Restarts[pos] {
			edges = append(edges, edge{pos, pos, Restored})
		}
	}
	slices.SortFunc(edges, func(x, y edge) int { return cmp.Compare(x.from, y.from) })

	var lives []*Life
	life := &Life{Log: l, Base: l.Expired}
	if l.Expired > 0 {
		life.Start = AfterExpiry
	}
	for _, e := range edges {
		if e.to <= l.Expired || e.from > end {
			continue
		}
		life.End, life.Replaced = e.from-1, e.start == Restored
		if life.End > life.Base || life.Start == Restored || life.Start == AfterExpiry {
			lives = append(lives, life)
		}
		life = &Life{Log: l, Base: e.to, Start: e.start}
	}
	if life.End = end; life.Base <= end {
		lives = append(lives, life)
	}
	for i, life := range lives {
		if i > 0 {
			life.Previous = lives[i-1]
		}
		life.base = wait.Once(life.findBase)
		life.final = wait.Once(life.findFinal)
	}
	return lives
}

// First returns the progress at Base. The caller must not change it.
func (life *Life) First() (*history.Progress, error) { return life.base() }

// Last returns the progress at End. The caller must not change it.
func (life *Life) Last() (*history.Progress, error) { return life.final() }

// Spans reports whether the life's state at a cut can be constructed: it began inside the cut, and came to have all of it.
func (life *Life) Spans(cut *history.Cut) (bool, error) {
	first, err := life.First()
	if err != nil || !cut.Contains(first.Cut) {
		return false, err
	}
	last, err := life.Last()
	return err == nil && last.Cut.Contains(cut), err
}

// Expect offers a progress in this life, from which Last may be cheaper than from a checkpoint.
func (life *Life) Expect(near *history.Progress) { life.near.CompareAndSwap(nil, near) }

// FollowsGap reports whether the life may have begun with events that its cut doesn't
// show. A gap goes on hiding them after it has expired. An error is left to First's other callers.
func (life *Life) FollowsGap() bool {
	if life.Start != AfterExpiry {
		return life.Start == AfterGap
	}
	first, err := life.First()
	return err == nil && first.Gapped
}

// Unseen counts the log's missing positions before this life, or those that may have been.
func (life *Life) Unseen() (count uint64) {
	if life.Start == AfterExpiry {
		return uint64(life.Base)
	}
	for _, m := range life.Log.Missing {
		if m.To != 0 && m.To <= life.Base {
			count += uint64(m.To + 1 - m.From)
		}
	}
	return count
}

func (life *Life) findFinal() (*history.Progress, error) {
	if near := life.near.Load(); near != nil {
		return life.Log.Advance(near, life.End)
	}
	return life.Log.ProgressAt(life.End)
}

// findBase takes care after a range that was captured and then lost: its
// events are in the cuts of later checkpoints, so they belong in the base too.
func (life *Life) findBase() (*history.Progress, error) {
	base, err := life.Log.ProgressAt(life.Base)
	if err != nil || life.Start != AfterGap {
		return base, err
	}
	for pos, step := life.Base, history.Pos(history.DefaultInterval); pos < life.End; step *= 2 {
		pos = min(pos+step, life.End)
		next, _, err := life.Log.checkpointed(pos)
		if err != nil {
			return nil, err
		}
		if next.Pos <= life.Base {
			continue
		}
		since := history.NewCut(base.Cut.Origins())
		for e, err := range life.Log.Scan(life.Base+1, next.Pos) {
			if err != nil {
				return nil, err
			}
			if e.Kind == history.Event {
				since.Add(e.Dot)
			}
		}
		if lost := next.Cut.Without(since); !base.Cut.Contains(lost) {
			base.Cut = base.Cut.Union(lost)
		}
		break
	}
	return base, nil
}
