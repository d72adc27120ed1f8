package examine

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// window is the events between two constructed cuts, and the work on them.
type window struct {
	*Stretch
	*Result
	Replayer *replay.Replayer // a branch of the stretch's

	space     *space
	items     [2][]item
	lastNew   [2]history.ID // the last new event before items
	adrift    bool
	opening   bool // it is the stretch's first
	snapshots snapshots
	irregular bool // side 0's order is not a causal one, or lacks events

	index        index // of side 0's events
	notes        map[ref][]cause
	entry, exit  [2]*replay.Projection
	keys         []string
	touches      [2][]touch // by key, then by position
	firstTouch   [2][]int32 // for each key, and one more
	slots        []slot
	ranks, skips map[history.Dot]Rank

	// A wide window's items are those of some shards only (wide.go).
	stowed      *stowage
	stowedItems [2][]item
	whole       func() (*window, error) // nil if it has all its items
	turn        sync.Mutex              // its parts take, to use the whole
}

// ref names one item of a window.
type ref struct {
	side  int
	index int32
}

// cause is a finding's damage to one key. A suspect is an event that both sides
// got wrong: it is to blame only for a difference that nothing else explains.
type cause struct {
	*Finding
	key     string
	mask    Mask
	suspect bool

	// values is the key with and without the fault, after the touch at side and
	// next-1. It is unset for faults that have no one place.
	values *[2]replay.Value
	side   int
	next   int32
	erased bool // the rest of its slot overwrites it
}

func newCause(key string, a, b replay.Value) cause {
	return cause{key: key, mask: differ(a, b), values: &[2]replay.Value{a, b}}
}

func (w *window) item(r ref) *item { return &w.items[r.side][r.index] }

// afterExpiry reports whether the stretch's first cut has expired events on a
// side, so that a key whose value is unknown may have differed already.
func (s *Stretch) afterExpiry() bool {
	return s.Lives[0].Start == timeline.AfterExpiry || s.Lives[1].Start == timeline.AfterExpiry
}

// opensAtSnapshot reports whether the window's first cut is one that a side was restored to.
func (w *window) opensAtSnapshot() bool {
	return w.opening && !w.adrift && !w.afterExpiry() && !w.afterGap()
}

func (w *window) examine() error {
	if w.stowed != nil {
		return w.examineWide()
	}
	return w.examineLoaded()
}

func (w *window) examineLoaded() error {
	var merge func()
	w.Replayer, merge = w.Stretch.Replayer.Branch()
	defer merge()
	w.join()
	if err := w.examineEvents(); err != nil {
		return err
	}
	if err := w.project(); err != nil {
		return err
	}
	w.sortTouches()
	for key := range w.keys {
		if err := w.divide(int32(key)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(w.slots, func(s slot) bool { return s.start != 0 || s.end != 0 || len(s.causes) > 0 || !s.endSeen && s.mixed }) {
		if err := w.explain(); err != nil {
			return err
		}
	}
	w.report()
	return nil
}

// join pairs the two records of each shared event.
func (w *window) join() {
	w.index = w.space.byEvent.reset(len(w.items[0]))
	for i := range w.items[0] {
		if it := &w.items[0][i]; it.role < repeat {
			*w.cellOf(it.Dot) = int32(i) + 1
		}
	}
	for j := range w.items[1] {
		if it := &w.items[1][j]; it.role == shared && it.place == inside {
			it.mate, _ = w.onSide0(it.Dot)
			w.items[0][it.mate].mate = int32(j)
		}
	}
}

func (w *window) cellOf(d history.Dot) *int32 {
	hash := (d.Seq + uint64(d.Origin)<<20) * 0x9e3779b97f4a7c15 >> 32 // Fibonacci hashing
	return w.index.cell(hash, func(i int32) bool { return w.items[0][i].Dot == d })
}

// onSide0 finds an event among side 0's items.
func (w *window) onSide0(d history.Dot) (i int32, found bool) {
	cell := *w.cellOf(d)
	return max(cell-1, 0), cell > 0
}

// project constructs each side's values at the window's two cuts.
func (w *window) project() (err error) {
	for side := range w.items {
		if w.entry[side], err = w.projectSide(side, func(p place) bool { return p == before }); err != nil {
			return err
		}
		if w.exit[side], err = w.projectSide(side, func(p place) bool { return p != after }); err != nil {
			return err
		}
	}
	return nil
}

func (w *window) projectSide(side int, keep func(place) bool) (*replay.Projection, error) {
	projection, items := w.Replayer.Project(), w.items[side]
	if w.adrift {
		return projection, nil
	}
	for i := range lastIndex(items, func(it *item) bool { return keep(it.place) }) + 1 {
		it := &items[i]
		switch {
		case !keep(it.place) && keep(inside) && it.role == repeat && !it.Changed():
			projection.Pass(it.Entry) // left out, it would hide the matches that follow it
		case !keep(it.place) && it.role == repeat && it.Changed() && (keep(inside) && !w.Final || !keep(inside) && !w.opening):
			projection.Obscure(it.Entry)
		case !keep(it.place):
			projection.LeaveOut(it.Entry)
		case len(projection.Keys) == 0:
		case it.role == repeat && !it.Changed():
			projection.Pass(it.Entry)
		default:
			if err := projection.Keep(it.Entry); err != nil {
				return nil, err
			}
		}
	}
	return projection, nil
}

// found starts a finding about an item, placed and ranked by it.
func (w *window) found(kind Kind, r ref) (*Finding, error) {
	it := w.item(r)
	if w.whole != nil && (w.irregular || it.role != shared || it.place != inside) {
		return w.foundInWhole(kind, r)
	}
	f := &Finding{Kind: kind, Side: r.side, ID: it.ID, Clock: w.From.Clock()}
	f.At[r.side] = it.Pos
	if it.role == shared && it.place == inside {
		f.At[1-r.side] = w.items[1-r.side][it.mate].Pos
	}
	if it.role >= repeat {
		f.After = w.lastNew[r.side]
		if j := lastIndex(w.items[r.side][:r.index], func(it *item) bool { return it.role < repeat }); j >= 0 {
			f.After = w.items[r.side][j].ID
		}
	}
	var err error
	if it.role >= repeat && f.After.Seq == 0 { // the examination resumed just before it
		if f.After, err = lastNewBefore(w.Lives[r.side], it.Pos); err != nil {
			return nil, err
		}
	}
	if kind == Drift || kind == Unexplained {
		f.Rank, err = w.rankBefore(r)
	} else {
		f.Rank, err = w.rank(it)
	}
	return f, err
}

// lastNewBefore returns the last event that a life applied for the first time before a position, if any.
func lastNewBefore(life *timeline.Life, pos history.Pos) (history.ID, error) {
	for e, err := range life.Log.Backward(life.Base+1, pos-1) {
		if err != nil {
			return history.ID{}, err
		}
		if e.Kind == history.Event && !repeated(e) {
			return e.ID, nil
		}
	}
	return history.ID{}, nil
}

// note ties a finding to the keys that it left different, as pairs of values.
func (w *window) note(f *Finding, r ref, suspect bool, damage []cause) {
	if w.notes == nil {
		w.notes = map[ref][]cause{}
	}
	for _, c := range damage {
		c.Finding, c.suspect = f, suspect
		f.Keys, w.notes[r] = append(f.Keys, c.key), append(w.notes[r], c)
	}
	slices.Sort(f.Keys)
	f.Keys, w.item(r).noted = slices.Compact(f.Keys), true
	if !suspect && !slices.Contains(w.Findings[max(len(w.Findings), 1)-1:], f) {
		w.Findings = append(w.Findings, f)
	}
}
