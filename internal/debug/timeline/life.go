package timeline

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
)

// Life is a part of a log that is whole, and in which the cut only grows. A
// restore or a missing range ends one life and starts the next.
type Life struct {
	Log       *Log
	Base, End history.Pos // its records are those after Base, through End
	Start     Start
	Replaced  bool // a restore follows, so End is final

	base, final wait.Lazy[*history.Progress]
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

// Lives splits the log, as far as end, into lives.
func (l *Log) Lives(end history.Pos) []*Life {
	type edge struct {
		from, to history.Pos
		start    Start
	}
	edges := make([]edge, 0, 4)
	for _, m := range l.Missing {
		edges = append(edges, edge{m.From, cmp.Or(m.To, l.End), AfterGap})
	}
	for _, pos := range l.Restores {
		edges = append(edges, edge{pos, pos, Restored})
	}
	slices.SortFunc(edges, func(x, y edge) int { return cmp.Compare(x.from, y.from) })

	var lives []*Life
	base, start := l.Expired, Born
	if l.Expired > 0 {
		start = AfterExpiry
	}
	for _, e := range edges {
		if e.to <= l.Expired || e.from > end {
			continue
		}
		if e.from-1 > base || start == Restored || start == AfterExpiry {
			lives = append(lives, &Life{Log: l, Base: base, End: e.from - 1, Start: start, Replaced: e.start == Restored})
		}
		base, start = e.to, e.start
	}
	if base <= end {
		lives = append(lives, &Life{Log: l, Base: base, End: end, Start: start})
	}
	return lives
}

// FirstRecord is the position of the life's first record, its restore included.
func (life *Life) FirstRecord() history.Pos {
	if life.Start == Restored {
		return life.Base
	}
	return life.Base + 1
}

// First returns the progress at Base. The caller must not change it.
func (life *Life) First() (*history.Progress, error) { return life.base.Get(life.findBase) }

// Last returns the progress at End. The caller must not change it.
func (life *Life) Last() (*history.Progress, error) {
	return life.final.Get(func() (*history.Progress, error) { return life.Log.ProgressAt(life.End) })
}

// FollowsGap reports whether the life may have begun with events that its cut doesn't
// show. A gap goes on hiding them after it has expired. An error is left to First's other callers.
func (life *Life) FollowsGap() bool {
	if life.Start != AfterExpiry {
		return life.Start == AfterGap
	}
	first, err := life.First()
	return err == nil && first.Gapped
}

// findBase takes care after a range that was captured and then lost: its
// events are in the cuts of later checkpoints, so they belong in the base too.
func (life *Life) findBase() (*history.Progress, error) {
	// A restore has a checkpoint of its own, which spares its block.
	if _, stands := life.Log.footingFor(life.Base); life.Start == Restored && !stands && !life.Log.Room.sparing.Load() {
		if base, err := life.Log.askCheckpoint(life.Base).resume(); err == nil && base.Pos == life.Base {
			return clone(base), nil
		}
	}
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
