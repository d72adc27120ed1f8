package examine

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// settleDistance is how far a side must go on without an event before work
// that takes it as skipped is kept. If it comes after all, the work is redone.
const settleDistance = 4096

// item is a record with its part in a window.
type item struct {
	*timeline.Entry // nil while it is stowed
	Dot             history.Dot
	role            role
	place           place
	// otherKeys: the two sides' records of this event name different keys.
	otherKeys bool
	confirmed bool  // they change one key, and alike
	noted     bool  // it has findings or is a suspect
	mate      int32 // a shared event's index on the other side; while it is stowed, its shard
}

// role is what a record is to the stretch.
type role uint8

const (
	shared role = iota // an event that both sides apply
	lone               // one that the other side skipped
	prior              // one in the cut at which the window starts
	beyond             // one that the other side hasn't come to, or that is past the limit
	repeat
	check
)

// place is where a record lies against the window's two cuts.
type place uint8

const (
	inside place = iota
	before
	after
)

// aligner divides a stretch into windows. It looks at nothing but ids, so it
// can run well ahead of the examination.
type aligner struct {
	*Stretch
	space     *space // of the window to come
	sides     [2]side
	at        Boundary
	adrift    bool
	opening   bool
	snapshots snapshots
	counted   [2]history.Pos // see Place.Counted
	done      *history.Cut   // the cut at which this run began
	start     *history.Cut   // see Place.Start

	unmatched int                      // shared events read on side 0 and not yet on side 1
	late      map[history.Dot]struct{} // parents that side 0 has yet to apply, and will
	clear     int                      // how much of side 1's queue is known to be inside side 0's cut
	irregular bool
	unsettled bool
	presumed  bool        // that an event of this window lies in a gap on the other side
	quietFrom history.Pos // side 0's position when an event was last presumed

	most     int          // see MaxRecords
	scouting bool         // it is asked only for a boundary, and keeps no records
	stowed   *stowage     // nil unless the window is wide
	widen    func() error // if set, it waits for leave to stow
	content  []byte       // scratch space for stowing
}

type side struct {
	cursor  *timeline.Cursor
	pos     history.Pos
	cut     *history.Cut // at pos
	final   *history.Cut // at the life's end
	target  *history.Cut // the events that it must be read through
	pending uint64       // of target, unread
	owed    uint64       // of done, unread
	queue   []item
	beyond  map[history.Dot]history.Pos
	lastNew history.ID
}

func newAligner(s *Stretch, from Place) (*aligner, error) {
	a := &aligner{Stretch: s, space: new(space), most: s.MaxRecords, at: from.Boundary, adrift: from.Adrift, opening: from.Opening, counted: from.Counted, done: from.Cut()}
	a.snapshots = s.snapshotsAt(from)
	if from.Start != nil {
		a.start = from.Start.Clone()
	}
	err := bothSides(func(i int) error {
		life := s.Lives[i]
		life.Expect(from.Progress[i])
		last, err := life.Last()
		if err == nil {
			a.sides[i] = side{cursor: life.Log.Cursor(from.From[i]+1, life.End), pos: from.From[i], cut: from.Progress[i].Cut.Clone(), final: last.Cut}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for i := range a.sides {
		me := &a.sides[i]
		reach := a.sides[1-i].final.Filled()
		if s.Limit != nil {
			reach = reach.Intersect(s.Limit)
		}
		me.target = me.final.Intersect(reach.Union(a.done))
		me.pending, me.owed = me.target.CountOutside(me.cut), me.final.Intersect(a.done).CountOutside(me.cut)
	}
	for a.sides[1].pos < from.Seen {
		if err := a.read(1); err != nil {
			return nil, err
		}
	}
	if !from.Opening && a.sides[0].owed+a.sides[1].owed > 0 {
		return nil, ErrStale
	}
	return a, nil
}

// next returns the next window. The final one ends at the two sides' intersection.
func (a *aligner) next() (*window, error) {
	ref, other := &a.sides[0], &a.sides[1]
	for ref.pending > 0 {
		if err := a.read(0); err != nil {
			return nil, err
		}
		if ref.pos%a.Window != 0 || ref.owed > 0 || len(ref.beyond) > 0 || len(a.late) > 0 || len(ref.queue) == 0 {
			continue
		}
		for other.owed > 0 || a.unmatched > 0 {
			if err := a.read(1); err != nil {
				return nil, err
			}
		}
		if a.narrow() {
			return a.emit(false)
		}
	}
	for other.pending > 0 {
		if err := a.read(1); err != nil {
			return nil, err
		}
	}
	for i := range a.sides {
		if err := a.readTrailing(i); err != nil {
			return nil, err
		}
	}
	return a.emit(true)
}

// narrow reports whether side 0's position makes a good boundary: one that side
// 1 straddles by few records. Rounder positions tolerate more, which keeps the
// overlaps in proportion at any rate of events, and steps around partitions.
func (a *aligner) narrow() bool {
	ref, other := &a.sides[0], &a.sides[1]
	for a.clear < len(other.queue) && !a.isAfter(&other.queue[a.clear]) {
		a.clear++
	}
	if a.presumed && (ref.pos-a.quietFrom < DefaultWindow || len(ref.queue) < DefaultWindow) {
		return false // more of a gap's events may be about to turn up
	}
	turns := ref.pos / a.Window
	return history.Pos(len(other.queue)-a.clear) <= (turns&-turns)*a.Window/2
}

func (a *aligner) isAfter(it *item) bool {
	return it.role == beyond || it.role == shared && !a.sides[0].cut.Has(it.Dot)
}

func (a *aligner) read(i int) error {
	e, err := a.sides[i].cursor.Next()
	if err != nil {
		return err
	}
	if e == nil {
		return a.Lives[i].Log.Inconsistent(a.at.From[i]+1, a.Lives[i].End)
	}
	return a.enqueue(i, e)
}

// readTrailing takes in the repeats and checks that follow the last event.
func (a *aligner) readTrailing(i int) error {
	for me := &a.sides[i]; a.Limit == nil || len(me.beyond) == 0; {
		e, err := me.cursor.Next()
		if e == nil || e.Kind == history.Event && !me.cut.Has(e.Dot) || a.Limit != nil && e.Pos > a.Stop[i] {
			return err
		}
		if err := a.enqueue(i, e); err != nil {
			return err
		}
	}
	return nil
}

func (a *aligner) enqueue(i int, e *timeline.Entry) error {
	me := &a.sides[i]
	me.pos++
	it := item{Entry: e, Dot: e.Dot}
	switch {
	case e.Dot.Seq == 0:
		it.role = check
	case !me.cut.Add(e.Dot):
		it.role = repeat
	default:
		if me.target.Has(e.Dot) {
			me.pending--
		}
		if i == 0 {
			a.watchParents(e)
		}
		if it.role = a.classify(i, e); it.role == lone {
			if err := a.skip(i, e); err != nil {
				return err
			}
		}
	}
	if it.role == repeat && e.Pos <= a.counted[i] && a.done.Has(e.Dot) {
		it.place = before
	}
	if len(me.queue) == 0 && (it.role == prior || it.place == before || it.role >= repeat && me.owed > 0) {
		a.at.From[i]++ // still on the way to the starting cut
		return nil
	}
	me.queue = append(me.queue, it)
	return a.relieve()
}

// watchParents keeps boundaries away from an event that came before its parent.
func (a *aligner) watchParents(e *timeline.Entry) {
	ref := &a.sides[0]
	if len(a.late) > 0 {
		delete(a.late, e.Dot)
	}
	for parent := range causes(e) {
		if ref.cut.Has(parent) {
			continue
		}
		if a.irregular = true; ref.target.Has(parent) {
			if a.late == nil {
				a.late = map[history.Dot]struct{}{}
			}
			a.late[parent] = struct{}{}
		}
	}
}

// causes yields an event's parents, and its origin's previous event.
func causes(e *timeline.Entry) func(func(history.Dot) bool) {
	return func(yield func(history.Dot) bool) {
		if e.Dot.Seq > 1 && !yield(history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1}) {
			return
		}
		for _, parent := range e.ParentDots {
			if !yield(parent) {
				return
			}
		}
	}
}

func (a *aligner) classify(i int, e *timeline.Entry) role {
	me, other := &a.sides[i], &a.sides[1-i]
	inRange := a.Limit == nil || a.Limit.Has(e.Dot)
	switch {
	case a.done.Has(e.Dot):
		me.owed--
		return prior
	case inRange && other.final.Has(e.Dot):
		if met := other.cut.Has(e.Dot); i == 0 && !met {
			a.unmatched++
		} else if i == 1 && met {
			a.unmatched--
		}
		return shared
	case a.mayLieInGap(1-i, e):
		a.start.Add(e.Dot)
		a.presumed, a.quietFrom = true, a.sides[0].pos
		a.assumeAbsent(1 - i)
		return prior
	case inRange && other.final.Reaches(e.Dot):
		return lone
	}
	if me.beyond == nil {
		me.beyond = map[history.Dot]history.Pos{}
	}
	me.beyond[e.Dot] = e.Pos
	return beyond
}

// skip notes that side i's event was skipped on the other side. So then were
// its ancestors there, which until now looked like events still on their way.
func (a *aligner) skip(i int, e *timeline.Entry) error {
	me := &a.sides[i]
	a.irregular = true
	a.assumeAbsent(1 - i)
	for stack := []*timeline.Entry{e}; len(stack) > 0 && len(me.beyond) > 0; {
		e, stack = stack[len(stack)-1], stack[:len(stack)-1]
		for parent := range causes(e) {
			if pos, waiting := me.beyond[parent]; waiting && !a.sides[1-i].final.Has(parent) {
				delete(me.beyond, parent)
				entry, err := a.Lives[i].Log.At(pos)
				if err != nil {
					return err
				}
				me.queue[pos-a.at.From[i]-1].role, stack = lone, append(stack, entry)
			}
		}
	}
	return nil
}

func (a *aligner) assumeAbsent(i int) {
	life := a.Lives[i]
	// The side's own position may trail, as side 1 is read only as far as needed.
	pos := max(a.sides[i].pos, a.at.From[i]+history.Pos(len(a.sides[1-i].queue)))
	a.unsettled = a.unsettled || !life.Replaced && life.Log.Tail == source.Live && life.End < pos+settleDistance
}

// emit closes a window at side 0's position, or at the intersection if it is final.
func (a *aligner) emit(final bool) (*window, error) {
	w := &window{Stretch: a.Stretch, space: a.space, stowed: a.stowed, adrift: a.adrift, opening: a.opening, snapshots: a.snapshots, irregular: a.irregular}
	w.Result = &Result{From: a.at, Settled: !a.unsettled, Final: final}
	a.space = spaces.Get().(*space)
	for i := range a.sides {
		me := &a.sides[i]
		w.items[i], w.lastNew[i] = me.queue, me.lastNew
		cleared := len(me.queue)
		for j := range me.queue {
			it := &me.queue[j]
			straddling := j > cleared && !final
			switch {
			case it.role == prior, it.place == before:
				it.place = before
			case it.role == shared && i == 0:
				it.place = inside
			case a.isAfter(it), it.role == lone && straddling, it.role >= repeat && (straddling || a.outOfRange(i, it, j)):
				it.place, cleared = after, min(cleared, j)
			default:
				it.place = inside
			}
		}
		w.Ragged = w.Ragged || final && cleared < len(me.queue)
		if j := lastIndex(me.queue[:cleared], func(it *item) bool { return it.role < repeat }); j >= 0 {
			me.lastNew = me.cut.Origins().ID(me.queue[j].Dot)
		}
		if left := me.queue[cleared:]; final {
			me.queue = nil
		} else {
			me.queue = append(emptied(&a.space.queues[i], int(a.Window+a.Window/4)), left...)
		}
		for j := range me.queue {
			if it := &me.queue[j]; it.place == inside {
				it.role = prior
			}
		}
		a.at.From[i] += history.Pos(cleared)
	}
	a.at.Seen, a.clear, a.presumed = a.sides[1].pos, 0, false
	a.irregular = slices.ContainsFunc(a.sides[1].queue, func(it item) bool { return it.role == lone })
	w.To, a.opening, a.stowed = a.at, false, nil
	if w.stowed != nil && !final {
		return w, a.restock()
	}
	return w, nil
}

func (a *aligner) outOfRange(i int, it *item, index int) bool {
	_, repeatsBeyond := a.sides[i].beyond[it.Dot]
	return repeatsBeyond || a.Limit != nil && a.at.From[i]+history.Pos(index) >= a.Stop[i]
}

func lastIndex(items []item, match func(*item) bool) int {
	for j := len(items) - 1; j >= 0; j-- {
		if match(&items[j]) {
			return j
		}
	}
	return -1
}
