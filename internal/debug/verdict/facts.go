package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
)

// facts answers what the records say of the compared lineages, whichever splits there are. Every later stage builds on it.
type facts struct {
	*input
	passResult
	inUse   []*end
	endsOf  map[*lineage.Life][]*end
	repeats []*judge.Split                  // those that changed something, whether or not they are splits
	read    map[*lineage.Life]scope.Reading // how far the pass has read each life

	// These keep answers that are asked for again and again.
	below       map[*lineage.Life]owners              // of ownersFrom, for a whole life
	lasted      map[string]history.Pos                // by replica, through where the sweeper saw holes last
	mendings    map[*lineage.Life]map[string]*mending // of mend
	soundHashes wait.Memo[history.Place, bool]        // of runningHashIsSound
}

// establishFacts gives each compared lineage the events that it has applied, and those whose records it has lost.
func establishFacts(in *input, passed passResult) (*facts, error) {
	f := &facts{
		input: in, passResult: passed, endsOf: map[*lineage.Life][]*end{}, repeats: repeatsAmong(passed.closed),
		read: in.extent.readings(passed.cuts), below: map[*lineage.Life]owners{},
	}
	for _, e := range in.extent.ends {
		f.endsOf[e.life] = append(f.endsOf[e.life], e)
		if e.inUse {
			f.inUse = append(f.inUse, e)
		}
		e.cut = cmp.Or(passed.cuts[e.place()], e.cut)
		root := e.life.Root()
		someExpired := root.Start == timeline.AfterExpiry && root.Size > 0
		if someExpired || slices.Contains(passed.blindRoots, root.Begins) {
			first, err := root.First()
			if err != nil {
				return nil, err
			}
			e.lost = first.Cut
		}
	}
	return f, nil
}

// cutOf returns the events that a lineage has applied.
func (f *facts) cutOf(e *end) (*history.Cut, error) {
	if e.cut != nil {
		return e.cut, nil
	}
	progress, err := e.life.Log.ProgressAt(e.pos)
	if err != nil {
		return nil, err
	}
	e.cut = progress.Cut
	return e.cut, nil
}

// learnCuts is cutOf for many ends at once, since each may take a round trip.
func (f *facts) learnCuts(ends []*end) error {
	return wait.Each(ends, func(e *end) error { _, err := f.cutOf(e); return err })
}

// statesInUse returns the lineages in use that have a record.
func (f *facts) statesInUse() []*end {
	return slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return unwritten(e.place()) })
}

// retained returns the record at a place, or nil if there is none any more.
func (f *facts) retained(at history.Place) (*timeline.Entry, error) {
	if at.Pos == 0 || f.extent.expired(at) {
		return nil, nil
	}
	return f.extent.Entry(at)
}

func (f *facts) leadsTo(earlier, later history.Place) bool {
	return earlier != later && f.extent.At(later).Through(later.Pos, earlier)
}

// traced reports whether the records say how a lineage came from one place to another. If not, it may be another's copy.
func (f *facts) traced(from, to history.Place) bool {
	for life := f.extent.At(to); from.Replica != "" && life != f.extent.At(from); life = life.Source {
		if life == nil || !life.Sure {
			return false
		}
	}
	return !f.extent.expired(from)
}

// beforeRange reports whether a record has expired, or lies before --since.
func (f *facts) beforeRange(at history.Place) (bool, error) {
	if expired := f.extent.expired(at); expired || f.Since.IsZero() {
		return expired, nil
	}
	return f.extent.bounds.Precedes(at)
}

// original finds the first application of a duplicate's event, or nothing if that isn't on record.
func (f *facts) original(found *finding) (history.Place, error) {
	return locate(f.extent.At(found.Shown()), found.ID, found.Shown().Pos)
}

// unstarted returns the root of a place's lineage if no restore says which events that began with, or else nil.
func (f *facts) unstarted(at history.Place) *lineage.Life {
	life := f.extent.At(at)
	if life == nil {
		return nil
	}
	if root := life.Root(); root.Attached || root.Start == timeline.Born {
		return root
	}
	return nil
}

// capturedLate reports whether some log is known to have begun in a running room. Then any with no opening restore may have.
func (f *facts) capturedLate() bool {
	return slices.ContainsFunc(f.extent.Lives, func(life *lineage.Life) bool { return life.Attached })
}

// unhashed reports whether nothing says what a lineage's state hash is. It began in a running room, and has had no check or restore.
func (f *facts) unhashed(e *end) bool {
	root := e.life.Root()
	checked := slices.ContainsFunc(f.gauges, func(check history.Place) bool { return e.life.Through(e.pos, check) })
	return root.Attached && root.Start == timeline.Born && !checked
}

// unwritten reports whether a lineage ends before its log's first record. It has then stated nothing, not even that it is empty.
func unwritten(end history.Place) bool { return end.Replica != "" && end.Pos == 0 }

func (x *extent) expired(at history.Place) bool { return x.HasExpired(at) }
