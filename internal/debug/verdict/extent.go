package verdict

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// extent is a query's range as it falls on each log, and what is missing from it.
type extent struct {
	room     *timeline.Room
	replicas []string
	departed []string // not among them: see leaveOutDeparted
	logs     []*log

	// since holds the events before the range, and through those up to its first.
	// Either is nil where it isn't a replica's position that bounds the range.
	since, through *history.Cut
	blindSince     bool // since comes after a gap, and so lacks events

	missing []source.Missing
	live    []string // logs whose recorders may hold more of the range
	awaited bool     // all that is missing may come with their next flush
}

// log is one compared replica.
type log struct {
	*timeline.Log
	first history.Pos  // of the range, or zero where only a cut says
	stop  history.Pos  // of the range, or End where only a cut says
	limit *history.Cut // the events in the range, or nil
	end   history.Pos  // how far the log may be read
	lives []*timeline.Life

	missing []source.Missing
	live    bool
}

// measure tells foresee the compared logs, before it reads any.
func measure(room *timeline.Room, q Query, book *marks.Book, foresee func(*timeline.Room, []*timeline.Log)) (*extent, error) {
	x := &extent{room: room, replicas: q.Replicas}
	if len(x.replicas) == 0 {
		x.replicas = slices.Clone(room.Members)
		for _, l := range room.Logs {
			x.replicas = append(x.replicas, l.Replica)
		}
		slices.Sort(x.replicas)
		x.replicas = slices.Compact(x.replicas)
		x.leaveOutDeparted()
	}
	var together []*timeline.Log
	for _, replica := range x.replicas {
		l, err := room.Log(replica)
		switch {
		case err == nil:
			x.logs, together = append(x.logs, &log{Log: l, stop: l.End, end: l.End}), append(together, l)
		case slices.Contains(room.Members, replica):
			x.lack(replica, 1, 0, source.Gap)
		default:
			return nil, err
		}
	}
	room.ReadTogether(together)
	x.preload(book)
	foresee(room, together)

	var until *history.Cut
	for _, bound := range []Bound{q.Since, q.Until} {
		if usable, err := x.checkBound(bound); !usable {
			return x, err
		}
	}
	var cuts errgroup.Group
	cuts.Go(func() error { return x.checkAnchors(book) })
	if q.Until.Replica != "" {
		cuts.Go(func() (err error) {
			until, _, err = x.cutAt(q.Until.Replica, q.Until.Pos)
			return err
		})
	}
	if q.Since.Replica != "" {
		cuts.Go(func() (err error) {
			if x.through, x.blindSince, err = x.cutAt(q.Since.Replica, q.Since.Pos); err == nil {
				x.since, _, err = x.cutAt(q.Since.Replica, max(q.Since.Pos, 1)-1)
			}
			return err
		})
	}
	if err := cuts.Wait(); err != nil {
		return nil, err
	}
	var logs errgroup.Group
	for _, l := range x.logs {
		logs.Go(func() error { return x.measureLog(l, q, until, book) })
	}
	if err := logs.Wait(); err != nil {
		return nil, err
	}
	for _, l := range x.logs {
		if x.missing = append(x.missing, l.missing...); l.live {
			x.live = append(x.live, l.Replica)
		}
	}
	slices.SortStableFunc(x.missing, func(a, b source.Missing) int { return cmp.Compare(a.Replica, b.Replica) })
	return x, nil
}

// leaveOutDeparted drops the replicas whose logs ended, and have since expired
// whole, if two others remain. Such a replica has nothing in any range.
func (x *extent) leaveOutDeparted() {
	var departed []string
	for _, l := range x.room.Logs {
		if l.Expired > 0 && l.Expired >= l.End && (l.Tail == source.Closed || l.Tail == source.Sealed) {
			departed = append(departed, l.Replica)
		}
	}
	if len(x.replicas)-len(departed) >= 2 {
		x.departed, x.replicas = departed, slices.DeleteFunc(x.replicas, func(replica string) bool { return slices.Contains(departed, replica) })
	}
}

func (x *extent) lack(replica string, from, to history.Pos, reason source.Reason) {
	x.missing = append(x.missing, source.Missing{Range: source.Range{Replica: replica, From: from, To: to}, Reason: reason})
}

// checkBound reports whether a bound's position can be read, and notes what is missing if not.
func (x *extent) checkBound(b Bound) (usable bool, err error) {
	if b.Replica == "" {
		return true, nil
	}
	owner, err := x.room.Log(b.Replica)
	if err != nil {
		return false, err
	}
	lacking := owner.Lacks(b.Pos, b.Pos)
	switch {
	case b.Pos > owner.End:
		x.awaited = owner.Tail == source.Live && len(x.missing) == 0
		if x.lack(b.Replica, owner.End+1, b.Pos, tailReason(owner.Tail)); x.awaited {
			x.live = x.replicas
			if !slices.Contains(x.live, b.Replica) {
				x.live = append(slices.Clone(x.live), b.Replica)
			}
		}
		return false, nil
	case len(lacking) > 0 && (lacking[0].Reason == source.Expired || !slices.Contains(x.replicas, b.Replica)):
		x.missing = append(x.missing, lacking...)
		return false, nil
	}
	return true, nil
}

// silent lists the logs that the range reaches past, and whose recorders have not been heard from.
func (x *extent) silent() (replicas []string) {
	for _, l := range x.room.Logs {
		unflushed := func(m source.Missing) bool { return m.Replica == l.Replica && m.Reason == source.Unflushed }
		if l.Tail == source.Silent && slices.ContainsFunc(x.missing, unflushed) {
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
func (x *extent) cutAt(replica string, pos history.Pos) (cut *history.Cut, blind bool, err error) {
	owner, err := x.room.Log(replica)
	if err != nil {
		return nil, false, err
	}
	progress, err := owner.ProgressAt(pos)
	if err != nil {
		return nil, false, err
	}
	return progress.Cut.Filled(), progress.Blind, nil
}

func (x *extent) measureLog(l *log, q Query, until *history.Cut, book *marks.Book) (err error) {
	l.limit = until
	if q.Since.Replica == l.Replica || !q.Since.Time.IsZero() {
		if l.first, _, err = l.Extent(q.Since, Bound{}); err != nil {
			return err
		}
	}
	if q.Until.Replica == l.Replica || !q.Until.Time.IsZero() {
		if _, l.stop, err = l.Extent(Bound{}, q.Until); err != nil {
			return err
		}
	}
	if !q.Until.Time.IsZero() && l.stop < l.End {
		if l.limit, _, err = x.cutAt(l.Replica, l.stop); err != nil {
			return err
		}
	}

	// endsBy reports whether the log has the whole range by a position.
	endsBy := func(pos history.Pos) (bool, error) {
		switch {
		case q.Until.Replica == l.Replica:
			return l.stop <= pos, nil
		case until == nil:
			return l.stop < pos, nil // by time, only a later record proves it
		}
		cut, _, err := x.cutAt(l.Replica, pos)
		return err == nil && cut.Contains(until), err
	}
	ended := false
	for _, m := range l.Missing {
		if ended, err = endsBy(m.From - 1); ended || err != nil {
			l.end = m.From - 1
			break
		}
		before, err := x.precedesRange(l, m, q.Since)
		if err != nil {
			return err
		}
		if !before {
			l.missing = append(l.missing, m)
		}
	}
	l.lives = slices.DeleteFunc(l.Lives(l.end), func(life *timeline.Life) bool { return life.Base > l.stop })
	if ended || err != nil || l.Tail == source.Closed || l.Tail == source.Sealed || l.Tail == source.Excerpt {
		return err
	}
	if until != nil && len(l.Missing) == 0 {
		life := l.lives[len(l.lives)-1]
		if near := book.Progress(x.room.Origins, l.Replica, life.Base, life.End); near != nil {
			life.Expect(near)
		}
		last, err := life.Last() // the examination needs it too
		if err != nil || q.Until.Replica == l.Replica || last.Cut.Filled().Contains(until) {
			return err
		}
	} else if ended, err = endsBy(l.End); ended || err != nil {
		return err
	}
	if l.Tail == source.Live && !q.Until.Time.After(time.Now()) {
		l.live = true
	} else if n := len(l.Missing); n == 0 || l.Missing[n-1].To != 0 {
		l.missing = append(l.missing, source.Missing{Range: source.Range{Replica: l.Replica, From: l.End + 1}, Reason: tailReason(l.Tail)})
	}
	return nil
}

// precedesRange reports whether a missing range lies before the query's. On
// another replica than the bound's, checkGaps has the last word.
func (x *extent) precedesRange(l *log, m source.Missing, since Bound) (bool, error) {
	switch {
	case since.IsZero() || m.To == 0 || m.To >= l.End:
		return false, nil
	case since.Replica == l.Replica:
		return m.To < l.first, nil
	case since.Replica == "":
		return m.To+1 < l.first, nil // by time, only an earlier record proves it
	}
	next := m.To + 1
	if len(l.Lacks(next, next)) > 0 {
		return x.precedesRange(l, l.Lacks(next, next)[0], since)
	}
	cut, _, err := x.cutAt(l.Replica, next)
	return err == nil && x.through.Contains(cut), err
}

func (x *extent) describe() []Log {
	var logs []Log
	for _, l := range x.logs {
		logs = append(logs, Log{Replica: l.Replica, From: l.Expired + 1, To: l.End})
	}
	return logs
}

// checkGaps refuses if an event in the range may lie in a gap that looked older than it.
func (in *inquiry) checkGaps() error {
	x := in.extent
	for _, t := range in.threads {
		if t.start == nil || x.through == nil || x.blindSince {
			continue
		}
		for side, life := range t.Lives {
			base, err := t.Lives[1-side].First()
			if err != nil {
				return err
			}
			if life.Start == timeline.AfterGap && life.Log.Replica != in.Since.Replica && x.through.Contains(base.Cut) && !x.through.Contains(t.start) {
				return refuse(life.Log.Lacks(life.Base, life.Base))
			}
		}
	}
	return nil
}
