// Package lineage traces each state in a room back to the records that led to it.
//
// A restore or a gap cuts a log into lives. A life that began with a restore
// continues the life that its snapshot came from, so the lives form a forest,
// and a lineage is a path from a root:
//
//	a ──●──●──●──●──●──●──▶        b2's lineage is b's first two
//	b ──●──●──●──╳                 records, and then its own.
//	       └─ b2 ──●──●──▶
//
// A root that isn't the empty state is blind: its history is expired, lost in
// a gap or was never captured, and it starts from a cut and a state hash.
//
// This package alone says which place a restore continues (link.go), and whether
// a log with no opening restore began in a running room (late.go). Where splits
// are the evidence, package analysis hands them in. Whether a split may be named
// that rests on one of these guesses is for package gate.
package lineage

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Forest is a room's lives. Once it has been told what is needed, judges may read it at the same time.
type Forest struct {
	Room  *timeline.Room
	Lives []*Life // in order of replica and position
	// Recalled remembers by key the answers of Left that were costly, and may be given those of an earlier forest.
	Recalled map[string][]Recollection

	byLog     [][]*Life // by Log.Index
	recalling sync.Mutex
	searched  history.Pos // the records that searches have read or been spared, less what indexes have cost; under recalling
	states    []*State    // that StateAt has kept, oldest first
	keeping   sync.Mutex
}

// Life is a whole part of one log, in which the cut only grows.
type Life struct {
	*timeline.Life
	Link
	Source *Life   // where its snapshot came from; nil for a root
	Copies []*Life // the lives whose source it is, in order of From

	// Stop is the last position that a query needs, once Need has been called.
	Stop   history.Pos
	Needed bool
	// Compared says that the query asks about the state at Stop, and not only about copies.
	Compared bool
	// Page is the life as far as a state that is compared, though another's lineage goes on from there.
	Page *Life

	reached *history.Progress
	restore *timeline.Entry
	cut     *history.Cut // the restore's
	uses    useIndex     // under Forest.recalling
	tree    tree

	mayHaveCopies bool // some life has been attached to it, so that its own link may close a circle
}

// tree places a life among those of its root, so that no question walks a lineage of thousands.
// It is zero while links may change.
type tree struct {
	forest       *Forest
	root         *Life
	enter, leave int    // the numbers of the life and of its last descendant, in depth-first order
	links        uint64 // the sum of the hashes of the links from its root on
}

func (f *Forest) plant() {
	number := 0
	var visit func(life, root *Life)
	visit = func(life, root *Life) {
		number++
		life.tree = tree{forest: f, root: root, enter: number}
		if life.Source != nil {
			life.tree.links = life.Source.tree.links + hashPlaces(life.Begins, life.From)
		}
		for _, next := range life.Copies {
			visit(next, root)
		}
		life.tree.leave = number
	}
	for _, life := range f.Lives {
		if life.Source == nil {
			visit(life, life)
		}
	}
}

// Grow builds the forest. Known links, in the order of Links, save it the reading. A link
// that is new or has changed gets the given version.
func Grow(room *timeline.Room, known []Link, version uint64) (*Forest, error) {
	return grow(room, known, version, true)
}

// Trace builds a forest that no pass is to go through. It may leave out the Size of a life
// that follows a gap, since the cut there has a hole for each gap before it.
func Trace(room *timeline.Room) (*Forest, error) { return grow(room, nil, 0, false) }

func grow(room *timeline.Room, known []Link, version uint64, sized bool) (*Forest, error) {
	f := &Forest{Room: room, Recalled: map[string][]Recollection{}, byLog: make([][]*Life, len(room.Logs))}
	stored, err := f.findLives(known)
	if err != nil {
		return nil, err
	} else if err := f.link(stored, version, sized); err != nil {
		return nil, err
	}
	for i, life := range f.Lives {
		if life.keepVersion(stored[i]); life.Source != nil {
			life.Source.Copies = append(life.Source.Copies, life)
		}
	}
	for _, life := range f.Lives {
		if len(life.Copies) > 1 {
			slices.SortStableFunc(life.Copies, func(x, y *Life) int { return cmp.Compare(x.From.Pos, y.From.Pos) })
		}
	}
	f.plant()
	return f, nil
}

// findLives returns the known link of each, or nil. It goes through the logs and the links side by side.
func (f *Forest) findLives(known []Link) (stored []*Link, _ error) {
	all, ends := make([]*timeline.Life, 0, max(len(known), len(f.Room.Logs))+1), make([]int, len(f.Room.Logs))
	stored = make([]*Link, 0, cap(all))
	for i, log := range f.Room.Logs {
		var own []Link
		own, known = linksOf(log, known)
		lives, err := livesOf(log, own)
		if err != nil {
			return nil, err
		}
		for _, life := range lives {
			for len(own) > 0 && own[0].Begins.Pos < life.Base {
				own = own[1:]
			}
			if stored = append(stored, nil); len(own) > 0 && own[0].Begins.Pos == life.Base {
				stored[len(stored)-1] = &own[0]
			}
		}
		all = append(all, lives...)
		ends[i] = len(all)
	}
	lives := make([]Life, len(all))
	f.Lives = make([]*Life, len(all))
	for i, life := range all {
		lives[i].Life, lives[i].Begins, f.Lives[i] = life, history.Place{Replica: life.Log.Replica, Pos: life.Base}, &lives[i]
	}
	first := 0
	for i, end := range ends {
		f.byLog[i], first = f.Lives[first:end:end], end
	}
	return stored, nil
}

// linksOf takes a log's links from those of it and later logs. It leaves out one that is of another floor, or of a gap that no longer ends there.
func linksOf(log *timeline.Log, known []Link) (own, later []Link) {
	for len(known) > 0 && known[0].Begins.Replica < log.Replica {
		known = known[1:]
	}
	count := 0
	for count < len(known) && known[count].Begins.Replica == log.Replica {
		count++
	}
	own, later = known[:count], known[count:]
	isStale := func(link *Link) bool { return link.Unread && !resumesAfter(log, link.Begins.Pos) }
	for i := range own {
		if isStale(&own[i]) {
			return slices.DeleteFunc(slices.Clone(own), func(link Link) bool { return isStale(&link) }), later
		}
	}
	return own, later
}

// resumesAfter reports whether a position is the last that has expired, or the last of a missing range.
func resumesAfter(log *timeline.Log, pos history.Pos) bool {
	if pos <= log.Expired {
		return pos == log.Expired
	}
	lacking := log.Lacks(pos, pos)
	return len(lacking) > 0 && cmp.Or(lacking[0].To, log.End) == pos
}

// livesOf also begins a life at the check which says where a replica stands after a gap.
func livesOf(log *timeline.Log, known []Link) ([]*timeline.Life, error) {
	lives, restores := log.Lives(log.End), len(log.Restores)
	for _, life := range lives {
		if life.End == life.Base || !life.FollowsGap() { // asking would take a read for each log that has expired whole
			continue
		}
		pos, err := firstCut(life, known)
		if err != nil {
			return nil, err
		} else if pos != 0 {
			log.Restores = append(slices.Clip(log.Restores), pos)
		}
	}
	if len(log.Restores) == restores {
		return lives, nil
	}
	slices.Sort(log.Restores)
	return log.Lives(log.End), nil
}

func firstCut(life *timeline.Life, known []Link) (history.Pos, error) {
	if i := sort.Search(len(known), func(i int) bool { return known[i].Begins.Pos > life.Base }); i < len(known) && known[i].Begins.Pos <= life.End {
		return known[i].Begins.Pos, nil
	}
	if life.End-life.Base > history.DefaultInterval { // a shorter one is read sooner than its cut
		if last, err := life.Last(); err != nil || last.Gapped {
			return 0, err
		}
	}
	for e, err := range life.Log.Scan(life.Base+1, life.End) {
		if err != nil {
			return 0, err
		} else if e.Kind == history.Check && len(e.Extra.Cut) > 0 {
			return e.Pos, nil
		}
	}
	return 0, nil
}

// Of returns a replica's lives, in order.
func (f *Forest) Of(replica string) []*Life {
	if l := f.Room.Find(replica); l != nil {
		return f.In(l)
	}
	return nil
}

// In is Of, for one of the room's own logs.
func (f *Forest) In(l *timeline.Log) []*Life {
	if l.Room != f.Room {
		return f.Of(l.Replica)
	} else if f.byLog == nil {
		return nil
	}
	return f.byLog[l.Index]
}

// At returns the life that holds a place or begins just after it, or nil.
func (f *Forest) At(at history.Place) *Life {
	lives := f.Of(at.Replica)
	i := sort.Search(len(lives), func(i int) bool { return lives[i].End >= at.Pos })
	if i == len(lives) || lives[i].Base > at.Pos {
		return nil
	}
	return lives[i]
}

// Entry reads the record at a place.
func (f *Forest) Entry(at history.Place) (*timeline.Entry, error) {
	log, err := f.Log(at.Replica)
	if err != nil {
		return nil, err
	}
	return log.At(at.Pos)
}

// Log finds a replica's log.
func (f *Forest) Log(replica string) (*timeline.Log, error) { return f.Room.Log(replica) }

// Need has a query read a life through a position, and with it all that it rests on.
func (life *Life) Need(through history.Pos) {
	for ; life != nil; life, through = life.Source, life.From.Pos {
		known := life.Needed
		life.Needed, life.Stop = true, max(life.Stop, life.Base, through)
		if known {
			return
		}
	}
}

// Compare has a query compare the state at a needed position, once it has said all that it needs.
func (life *Life) Compare(pos history.Pos) {
	if pos == life.Stop && life.Heir() == nil {
		life.Compared = true
		return
	}
	page := *life
	page.Stop, page.Compared, page.Copies, page.Page = pos, true, nil, nil
	life.Page = &page
}

// Root is the life at which this one's lineage begins.
func (life *Life) Root() *Life {
	if life.tree.root != nil {
		return life.tree.root
	}
	for life.Source != nil {
		life = life.Source
	}
	return life
}

// Restarts reports whether the life only goes on from its replica's previous record.
func (life *Life) Restarts() bool {
	return life.Source != nil && life.From.Pos+1 == life.Base && life.From.Replica == life.Begins.Replica
}

// Restart returns the life that only goes on from this one's last record, or nil.
func (life *Life) Restart() *Life {
	if i := slices.IndexFunc(life.Copies, (*Life).Restarts); i >= 0 {
		return life.Copies[i]
	}
	return nil
}

// Next returns the life whose restore replaced this one, wherever its snapshot came from, or nil.
func (life *Life) Next() *Life {
	if !life.Replaced || life.tree.forest == nil {
		return nil
	}
	if next := life.tree.forest.At(life.Place(life.End + 1)); next != nil && next.Start == timeline.Restored && next.Base == life.End+1 {
		return next
	}
	return nil
}

// Place is a position in the life's log.
func (life *Life) Place(pos history.Pos) history.Place {
	return history.Place{Replica: life.Begins.Replica, Pos: pos}
}

// Through reports whether this life's lineage, as far as pos, holds the record at a place.
func (life *Life) Through(pos history.Pos, at history.Place) bool {
	for ; life != nil; life, pos = life.Source, life.From.Pos {
		if life.Begins.Replica == at.Replica && life.Base <= at.Pos && at.Pos <= pos {
			return true
		}
		if life.tree.root == nil {
			continue
		}
		above := life.tree.forest.At(at)
		return above != nil && life.leavesAfter(above, at.Pos)
	}
	return false
}

// Passes is Through for a position of a life that is at hand, which takes no search by name.
func (life *Life) Passes(pos history.Pos, above *Life, at history.Pos) bool {
	if life.tree.root == nil || life.Log == above.Log {
		return life.Through(pos, above.Place(at))
	}
	return life.leavesAfter(above, at)
}

// leavesAfter reports whether a planted life descends from another, by a snapshot that was taken at or after a position.
func (life *Life) leavesAfter(above *Life, at history.Pos) bool {
	if above.tree.enter >= life.tree.enter || above.tree.leave < life.tree.enter {
		return false
	}
	next := sort.Search(len(above.Copies), func(i int) bool { return above.Copies[i].tree.leave >= life.tree.enter })
	return at <= above.Copies[next].From.Pos
}

// Ahead reports whether a test holds for the first and last cuts of this life,
// or of a needed one that goes on from a later position of it.
func (life *Life) Ahead(pos history.Pos, test func(first, last *history.Cut) bool) (bool, error) {
	first, err := life.First()
	if err != nil {
		return false, err
	}
	last, err := life.Reached()
	if err != nil || test(first.Cut, last.Cut) {
		return err == nil, err
	}
	for _, next := range life.Copies {
		if next.Needed && next.From.Pos >= pos {
			if found, err := next.Ahead(0, test); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}

// Reached returns the progress at Stop. The caller must not change it.
func (life *Life) Reached() (_ *history.Progress, err error) {
	if life.Stop == life.End {
		return life.Last()
	}
	if life.reached == nil || life.reached.Pos != life.Stop {
		life.reached, err = life.Log.ProgressAt(life.Stop)
	}
	return life.reached, err
}

// Heir returns the needed life that only goes on from this one's last record, or nil.
func (life *Life) Heir() *Life {
	for _, next := range slices.Backward(life.Copies) {
		if next.From.Pos < life.End {
			break
		} else if next.Needed && next.Restarts() {
			return next
		}
	}
	return nil
}

// Records yields some of each life's.
func (f *Forest) Records(part func(*Life) (from, to history.Pos)) iter.Seq2[*timeline.Entry, error] {
	return func(yield func(*timeline.Entry, error) bool) {
		for _, life := range f.Lives {
			from, to := part(life)
			for e, err := range life.Log.Scan(max(from, life.FirstRecord()), to) {
				if !yield(e, err) {
					return
				}
			}
		}
	}
}

// HasExpired reports whether a record has, or its whole log is gone. The zero place has not.
func (f *Forest) HasExpired(at history.Place) bool {
	if at.Replica == "" {
		return false
	}
	l := f.Room.Find(at.Replica)
	return l == nil || l.Expired > 0 && at.Pos <= l.Expired
}
