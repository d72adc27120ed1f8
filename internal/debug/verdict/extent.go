package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// cacheBytes bounds the records that a query keeps. It goes over most of them once.
const cacheBytes = 192 << 20

// sideBySide is the most logs that are read together. More are not side by side, but one after another.
const sideBySide = 8

// extent is a query's range as it falls on each lineage, and what is missing from it.
type extent struct {
	*lineage.Forest
	replicas []string
	logs     []*log
	// ends has the last state of each compared lineage.
	ends []*end

	// since holds the events before the range, and until those through its end.
	// Either is nil where it isn't a replica's position that bounds the range.
	since, until *history.Cut

	missing []source.Missing
	live    []string // logs whose recorders may hold more of the range
	awaited bool     // all that is missing may come with their next flush
}

// log is one compared replica.
type log struct {
	*timeline.Log
	first history.Pos // of the range, or zero where only a cut says
	stop  history.Pos
	again map[*lineage.Life]history.Pos // where it ends in the later lives that go back into it

	missing []source.Missing
	live    bool
}

// end is a lineage as far as a position of its last life.
type end struct {
	life      *lineage.Life
	pos       history.Pos
	inUse     bool
	continued bool         // a restore goes on from its last record
	cut       *history.Cut // the events that it has applied, once they are known
	lost      *history.Cut // those from before a blind root, or nil
}

func (e *end) place() history.Place { return e.life.Place(e.pos) }

// stop is where its lane ends. That is past the range if a copy rests on later records.
func (e *end) stop() history.Pos {
	if e.life.Page != nil {
		return e.pos
	}
	return e.life.Stop
}

func (in *inquiry) measure(head source.Head) (err error) {
	room := timeline.At(in.ctx, in.src, in.Room, head)
	room.Origins, room.CacheBytes = in.origins, in.cacheBytes
	x := &extent{replicas: in.Replicas}
	var departed []string
	if len(x.replicas) == 0 {
		x.replicas, departed = present(room)
	}
	var together []*timeline.Log
	for _, replica := range x.replicas {
		if l, err := room.Log(replica); err == nil {
			x.logs, together = append(x.logs, &log{Log: l, stop: l.End}), append(together, l)
		} else if slices.Contains(room.Members, replica) {
			x.lack(replica, 1, 0, source.Gap)
		} else {
			return err
		}
	}
	if len(together) <= sideBySide {
		room.ReadTogether(together)
	}
	in.foresee(room, together)
	if gaps := countGaps(x.logs); in.sweeps && gaps > sweptGaps {
		return fmt.Errorf("its logs have %d gaps, and a room is swept only up to %d", gaps, sweptGaps)
	} else if !in.sweeps && gaps > leadGaps && in.Since.IsZero() && in.Until.IsZero() && len(in.States) == 0 {
		x.Forest = &lineage.Forest{Room: room} // it will be refused, whatever the lineages
	} else if x.Forest, err = in.grow(room); err != nil {
		return err
	}
	in.extent, in.report = x, &Report{Replicas: x.replicas}
	for _, l := range x.logs {
		in.report.Logs = append(in.report.Logs, Log{Replica: l.Replica, From: l.Expired + 1, To: l.End})
	}
	for _, replica := range departed {
		in.report.Notes = append(in.report.Notes, fmt.Sprintf("replica %q is not compared: its log has ended, and all of it has expired", replica))
	}
	return x.measure(in.Query)
}

// countGaps matters since each gap begins a lineage, whose cut has a hole for each gap before it.
func countGaps(logs []*log) (gaps int) {
	for _, l := range logs {
		gaps += len(l.Missing)
	}
	return gaps
}

// grow builds the forest with the book's help, or drops the book if the logs aren't those that it read.
func (in *inquiry) grow(room *timeline.Room) (*lineage.Forest, error) {
	var checks errgroup.Group
	checks.SetLimit(16)
	for replica, anchor := range in.book.Anchors {
		checks.Go(func() error {
			l, err := room.Log(replica)
			if err != nil || anchor.Pos > l.End {
				return marks.ErrUnusable
			}
			if l.Epoch == anchor.Epoch && anchor.Pos < l.End || len(l.Lacks(anchor.Pos, anchor.Pos)) > 0 || anchor.Pos == 0 {
				return nil
			}
			if chain, err := l.ChainAt(anchor.Pos); err != nil || chain != anchor.Chain {
				return cmp.Or(err, marks.ErrUnusable)
			}
			return nil
		})
	}
	if err := checks.Wait(); err == marks.ErrUnusable { //nolint:errorlint // it is never wrapped here
		in.book.Discard()
	} else if err != nil {
		return nil, err
	}
	in.book.Linked++
	forest, err := lineage.Grow(room, in.book.Links, in.book.Linked)
	if err == nil && in.book.Recalled != nil {
		forest.Recalled = in.book.Recalled
	}
	return forest, err
}

// present lists a room's replicas. It leaves out those whose logs ended, and have
// since expired whole, if two others remain. Such a one has nothing in any range.
func present(room *timeline.Room) (replicas, departed []string) {
	replicas = slices.Clone(room.Members)
	for _, l := range room.Logs {
		if replicas = append(replicas, l.Replica); l.Expired > 0 && l.Expired >= l.End && ended(l) {
			departed = append(departed, l.Replica)
		}
	}
	slices.Sort(replicas)
	if replicas = slices.Compact(replicas); len(replicas)-len(departed) < 2 {
		return replicas, nil
	}
	return slices.DeleteFunc(replicas, func(replica string) bool { _, found := slices.BinarySearch(departed, replica); return found }), departed
}

func ended(l *timeline.Log) bool { return l.Tail == source.Closed || l.Tail == source.Sealed }

func (x *extent) measure(q Query) (err error) {
	for _, bound := range []Bound{q.Since, q.Until} {
		if usable, err := x.checkBound(bound); !usable {
			return err
		}
	}
	var cuts errgroup.Group
	if q.Until.Replica != "" && len(q.States) == 0 {
		cuts.Go(func() (err error) {
			x.until, err = x.cutAt(q.Until.Replica, q.Until.Pos)
			return err
		})
	}
	if q.Since.Replica != "" {
		cuts.Go(func() (err error) {
			x.since, err = x.cutAt(q.Since.Replica, max(q.Since.Pos, 1)-1)
			return err
		})
	}
	if err := cuts.Wait(); err != nil {
		return err
	}
	if err := each(x.logs, func(l *log) error { return x.measureLog(l, q) }); err != nil {
		return err
	}
	if len(q.States) > 0 {
		err = x.endAt(q.States)
	} else {
		err = x.endAtStops(q.Until)
	}
	for _, life := range x.Lives {
		if life.Needed && life.Source == nil && err == nil {
			err = x.checkRoot(life, q)
		}
	}
	slices.SortStableFunc(x.missing, func(a, b source.Missing) int {
		return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	x.missing = slices.CompactFunc(x.missing, func(a, b source.Missing) bool { return a.Replica == b.Replica && a.From == b.From })
	return err
}

func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

func (x *extent) lack(replica string, from, to history.Pos, reason source.Reason) {
	x.missing = append(x.missing, source.Missing{Range: source.Range{Replica: replica, From: from, To: to}, Reason: reason})
}

// checkBound reports whether a bound's position can be read, and notes what is missing if not.
func (x *extent) checkBound(b Bound) (usable bool, err error) {
	if b.Replica == "" {
		return true, nil
	}
	owner, err := x.Log(b.Replica)
	if err != nil {
		return false, err
	}
	lacking := owner.Lacks(b.Pos, b.Pos)
	switch {
	case b.Pos > owner.End:
		x.await(owner, b.Pos, source.Unflushed)
		return false, nil
	case len(lacking) > 0 && (lacking[0].Reason == source.Expired || !slices.Contains(x.replicas, b.Replica)):
		x.missing = append(x.missing, lacking...)
		return false, nil
	}
	return true, nil
}

// await notes that the range needs a log through a position past its end.
func (x *extent) await(l *timeline.Log, through history.Pos, ifEnded source.Reason) {
	x.awaited = l.Tail == source.Live && (x.awaited || len(x.missing) == 0)
	if x.awaited {
		x.live = slices.Compact(slices.Sorted(slices.Values(slices.Concat(x.live, x.replicas, []string{l.Replica}))))
	}
	if ended(l) {
		x.lack(l.Replica, l.End+1, through, ifEnded)
	} else {
		x.lack(l.Replica, l.End+1, through, tailReason(l.Tail))
	}
}

// silent lists the logs that the range reaches past, and whose recorders have not been heard from.
func (x *extent) silent() (replicas []string) {
	for _, m := range x.missing {
		if l, err := x.Log(m.Replica); err == nil && l.Tail == source.Silent && m.Reason == source.Unflushed {
			replicas = append(replicas, l.Replica)
		}
	}
	return replicas
}

func tailReason(tail source.Tail) source.Reason {
	if tail == source.Unreachable {
		return source.Unavailable
	}
	return source.Unflushed
}

// cutAt fills the cut's holes: a skipped event belongs where its descendants do.
func (x *extent) cutAt(replica string, pos history.Pos) (*history.Cut, error) {
	owner, err := x.Log(replica)
	if err != nil {
		return nil, err
	}
	progress, err := owner.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	return progress.Cut.Filled(), nil
}

// measureLog finds where the range begins and ends in a log, and what it lacks in between.
func (x *extent) measureLog(l *log, q Query) (err error) {
	if q.Since.Replica == l.Replica || !q.Since.Time.IsZero() {
		if l.first, _, err = l.Extent(q.Since, Bound{}); err != nil {
			return err
		}
	}
	whole := false // the log is known to have no more of the range
	switch {
	case len(q.States) > 0:
		return nil
	case q.Until.Replica == l.Replica:
		l.stop, whole = q.Until.Pos, true
	case x.until != nil:
		if l.stop, whole, err = x.stopAt(l.Replica, x.until); err == nil && whole {
			err = x.findRollbacks(l)
		}
	case !q.Until.Time.IsZero():
		_, l.stop, err = l.Extent(Bound{}, q.Until)
		// By time, only a later record proves it.
		whole = l.stop < l.End && len(l.Lacks(l.stop+1, l.stop+1)) == 0
		if lacking := l.Lacks(l.stop, l.stop+1); l.stop < l.End && !whole && l.stop > l.Expired {
			l.stop = max(l.stop, lacking[0].From)
		}
	}
	for _, m := range l.Missing {
		if err != nil || m.From > l.stop && (whole || !q.Until.Time.IsZero() && m.From > l.stop+1) {
			return err
		}
		var before bool
		if before, err = x.precedesRange(l.Log, m, q.Since); !before {
			l.missing = append(l.missing, m)
		}
	}
	if whole || err != nil || ended(l.Log) || l.Tail == source.Excerpt {
		return err
	}
	if l.Tail == source.Live && !q.Until.Time.After(time.Now()) {
		l.live = true
	} else if n := len(l.Missing); n == 0 || l.Missing[n-1].To != 0 {
		l.missing = append(l.missing, source.Missing{Range: source.Range{Replica: l.Replica, From: l.End + 1}, Reason: tailReason(l.Tail)})
	}
	return nil
}

// stopAt finds the position by which a replica has all that it will of a cut, and says whether a later record could change that.
func (x *extent) stopAt(replica string, cut *history.Cut) (stop history.Pos, whole bool, err error) {
	size := cut.Size()
	for _, life := range x.Of(replica) {
		first, err := life.First()
		if err != nil {
			return 0, false, err
		}
		if life.Start == timeline.AfterGap && !cut.Contains(first.Cut) {
			return life.Base, false, nil
		}
		// A snapshot from past the range is no part of it. One from its ragged end may still lack some of its events.
		if !cut.Contains(first.Cut) && first.Cut.Contains(cut) {
			if life.Start == timeline.AfterExpiry {
				return 0, true, &source.MissingError{Missing: life.Log.Lacks(1, 1)}
			}
			return stop, true, nil
		}
		last, err := life.Last()
		if err != nil {
			return 0, false, err
		}
		stop, whole = life.End, last.Cut.Filled().Contains(cut)
		if inside := last.Cut.Intersect(cut); whole || !cut.Contains(last.Cut) {
			pos, found, err := life.LastInside(inside, life.Base+history.Pos(size-min(size, life.Size)))
			if stop = max(pos, life.Base); err != nil || whole && found {
				return stop, true, err
			}
		}
	}
	return stop, false, nil
}

// findRollbacks finds the lives that begin past a log's stop, and yet lack events of the range.
func (x *extent) findRollbacks(l *log) error {
	l.again = map[*lineage.Life]history.Pos{}
	for _, life := range x.Of(l.Replica) {
		if life.Base <= l.stop || life.Start != timeline.Restored || life.Restarts() && l.again[life.Source] != life.Source.End {
			continue
		}
		first, err := life.First()
		if err != nil {
			return err
		} else if first.Cut.Filled().Contains(x.until) {
			continue
		}
		pos, _, err := x.lastInside(life, life.End, Bound{})
		if l.again[life] = max(pos, life.Base); err != nil {
			return err
		}
	}
	return nil
}

// precedesRange reports whether a missing range lies before the query's.
func (x *extent) precedesRange(l *timeline.Log, m source.Missing, since Bound) (bool, error) {
	switch {
	case since.IsZero() || m.To == 0 || m.To >= l.End:
		return false, nil
	case since.Replica == l.Replica:
		return m.To < since.Pos, nil
	case since.Replica == "":
		first, _, err := l.Extent(since, Bound{})
		return m.To+1 < first, err // by time, only an earlier record proves it
	}
	next := m.To + 1
	if lacking := l.Lacks(next, next); len(lacking) > 0 {
		return x.precedesRange(l, lacking[0], since)
	}
	cut, err := x.cutAt(l.Replica, next)
	if err != nil {
		return false, err
	}
	through, err := x.cutAt(since.Replica, since.Pos)
	return err == nil && through.Contains(cut), err
}

// endAtStops compares each life of the compared logs that begins in the range.
func (x *extent) endAtStops(until Bound) error {
	for _, l := range x.logs {
		if x.missing = append(x.missing, l.missing...); l.live {
			x.live = append(x.live, l.Replica)
		}
		for _, life := range x.Of(l.Replica) {
			if life.Base <= l.stop && (l.stop > l.Expired || l.stop == l.End) {
				life.Compared = true
				life.Need(min(life.End, l.stop))
			} else if pos, ok := l.again[life]; ok {
				life.Compared = true
				life.Need(pos)
			}
		}
	}
	for _, life := range x.Lives { // a lane goes on into the restart on which some copy rests
		if heir := life.Heir(); heir != nil && life.Compared {
			heir.Compared = true
		}
	}
	current, err := x.members()
	for _, l := range x.logs {
		lives := slices.DeleteFunc(slices.Clone(x.Of(l.Replica)), func(life *lineage.Life) bool { return !life.Compared })
		for i, life := range lives {
			e := &end{life: life, pos: max(min(life.End, l.stop), l.again[life], life.Base)}
			continued := e.pos == life.End && slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool { return next.Needed && next.From.Pos == life.End })
			if listed, said := current(l); i < len(lives)-1 {
				e.inUse = false
			} else if said {
				e.inUse = listed
			} else {
				e.inUse = !continued || e.pos < l.End
			}
			if e.continued = continued; life.Heir() == nil {
				x.ends = append(x.ends, e)
			}
		}
	}
	return cmp.Or(err, x.endAtSources(until))
}

// endAtSources compares the lineages of the snapshots that were restored past --until, as far as they lie before it.
// That adds only those from replicas which aren't compared themselves.
func (x *extent) endAtSources(until Bound) error {
	for i := 0; i < len(x.logs) && !until.IsZero() && len(x.logs) < len(x.Room.Logs); i++ {
		for _, life := range x.Of(x.logs[i].Replica) {
			if !life.Compared {
				if err := x.endAtSource(life, until); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (x *extent) endAtSource(life *lineage.Life, until Bound) error {
	for through := life.From.Pos; life.Source != nil; through = life.From.Pos {
		if life = life.Source; life.Compared || slices.Contains(x.replicas, life.Begins.Replica) {
			return nil
		}
		pos, inside, err := x.lastInside(life, through, until)
		if inside {
			life.Need(min(pos, through))
			life.Compared, x.ends = true, append(x.ends, &end{life: life, pos: life.Stop})
		}
		if inside || err != nil {
			return err
		}
	}
	return nil
}

// lastInside finds where the range ends in a life, as far as some position, and reports whether the life begins inside it.
func (x *extent) lastInside(life *lineage.Life, through history.Pos, until Bound) (history.Pos, bool, error) {
	if x.until == nil {
		_, pos, err := life.Log.Extent(Bound{}, until)
		return pos, err == nil && pos >= life.Base, err
	}
	first, err := life.First()
	if err != nil || !x.until.Contains(first.Cut) && first.Cut.Contains(x.until) {
		return 0, false, err
	}
	last, err := life.Log.ProgressAt(through)
	if err != nil {
		return 0, false, err
	}
	pos, _, err := life.LastInside(last.Cut.Intersect(x.until), through)
	return pos, err == nil, err
}

// members returns a test of whether the other replicas' latest members lines list one, and of whether they say.
// The latest are those of the logs that have gone furthest, since a replica that left long ago still lists its peers of then.
func (x *extent) members() (func(*log) (listed, said bool), error) {
	type line struct {
		log   *timeline.Log
		reach uint64
	}
	var lines []line
	var lasts []*lineage.Life
	differ := false
	for _, l := range x.Room.Logs {
		if lives := x.Of(l.Replica); len(lives) > 0 {
			lasts = append(lasts, lives[len(lives)-1])
			differ = differ || len(l.Members) > 0 && len(l.Members) < len(x.replicas) || len(l.Members) > 0 && !slices.Equal(slices.Sorted(slices.Values(l.Members)), x.replicas)
		}
	}
	if !differ {
		return func(l *log) (bool, bool) {
			return true, slices.ContainsFunc(lasts, func(life *lineage.Life) bool { return life.Log != l.Log && len(life.Log.Members) > 0 })
		}, nil
	}
	err := each(lasts, (*lineage.Life).Measure)
	for _, life := range lasts {
		if len(life.Log.Members) > 0 {
			lines = append(lines, line{life.Log, life.Reach})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(b.reach, a.reach) })
	return func(l *log) (listed, said bool) {
		var furthest uint64
		for _, line := range lines {
			if said && line.reach < furthest {
				break
			} else if line.log != l.Log {
				listed, said, furthest = listed || slices.Contains(line.log.Members, l.Replica), true, line.reach
			}
		}
		// The others may have ended before they could hear of it.
		lives := x.Of(l.Replica)
		return listed || l.stop < l.End || lives[0].Size >= furthest && slices.Contains(l.Members, l.Replica), said
	}, err
}

// endAt compares the lineages of a page's states, on the events that both have.
func (x *extent) endAt(states []history.Place) error {
	for _, at := range states {
		life := x.At(at)
		if life == nil {
			return fmt.Errorf("replica %q has no position %d", at.Replica, at.Pos)
		}
		progress, err := life.Log.ProgressAt(at.Pos)
		if err != nil {
			return err
		}
		life.Need(at.Pos)
		x.ends = append(x.ends, &end{life: life, pos: at.Pos, inUse: true, cut: progress.Cut})
	}
	for _, e := range x.ends {
		e.life.Compare(e.pos)
	}
	return nil
}

// checkRoot notes the missing records on which a needed lineage rests.
func (x *extent) checkRoot(life *lineage.Life, q Query) error {
	at := life.From
	if life.Start == timeline.AfterGap {
		at = life.Begins
	} else if source := x.At(at); source != nil && source.Start == timeline.AfterGap {
		at = source.Begins
	}
	l, err := x.Log(at.Replica)
	if at.Replica == "" || err != nil || at.Pos <= l.Expired {
		return nil //nolint:nilerr // a source that was never captured isn't missing
	}
	if at.Pos > l.End {
		x.await(l, at.Pos, source.Gap)
	}
	for _, m := range l.Lacks(at.Pos, at.Pos) {
		if before, err := x.precedesRange(l, m, q.Since); err != nil {
			return err
		} else if !before {
			x.missing = append(x.missing, m)
		}
	}
	return nil
}
