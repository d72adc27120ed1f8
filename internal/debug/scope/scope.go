// Package scope is how every reader comes to a room. Read runs its work on a room that may
// change meanwhile, and a Range says what a pair of bounds means on each of the logs: which
// records lie in the range, and what is missing from it.
//
// A position stands for its replica's cut there, with the holes filled in, and for --until their ancestors.
// On another log the range then has the records of those events, also after a rollback, and a
// repeat, a check or a restore lies where its own cut does. A time stands for each
// log's first record at or after it, or its last at or before it.
//
// A missing range is inside the range unless a record, a close or a vouch proves it outside.
//
// It also owns two facts about a hole, for the stages and the readers alike: whether its event only came late, after
// any restarts and moves (late.go), and how long it has lasted, by clocks that may step (age.go). grace.go waits for a young one.
package scope

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// ErrReversed reports bounds in the wrong order.
var ErrReversed = errors.New("--since is later than --until")

// Query is the bounds, and the logs that they are put to.
type Query struct {
	Since, Until source.Bound
	Replicas     []string
	// Asked is a moment before the room's head was read. A live log can be vouched for through then.
	Asked time.Time
	// Forest, if set, is the room's. Otherwise it is grown when a bound needs it.
	Forest *lineage.Forest

	shows bool // the records are wanted even if some of the range is missing
}

// Range is a query's bounds in one room. It is safe for concurrent use.
type Range struct {
	Query
	Room *timeline.Room
	// Before holds the events before the range, and Events those through its end.
	// Either is nil where it isn't a position that bounds the range.
	Before, Events *history.Cut
	// Unread has what it takes to read the bounds themselves. If there is any, the range has no parts.
	Unread []source.Missing

	clipped []source.Missing
	forest  func() (*lineage.Forest, error)
	firsts  wait.Memo[*lineage.Life, history.Pos]
}

// Part is a range as it falls on one log.
type Part struct {
	// Stop is where it ends, but for Again.
	Stop history.Pos
	// Again has the later lives that go back into the range, each from its base.
	Again []source.Range
	// Missing is what it lacks, in order.
	Missing []source.Missing
	// Open says that no record shows the range to end in this log. If Missing has no
	// tail all the same, the log is closed, sealed or vouched for.
	Open bool
	// Edge is what it lacks right after a record at the very cut of --until. That can hold no new
	// event of the range, but it may hold a repeat, a check or a restore. So may a later gap that is seen to hold a rollback.
	Edge []source.Missing
	// AtCut says that the log's last record lies at that cut, so its next one may too.
	AtCut bool
}

// Last is the position of the part's last record.
func (p *Part) Last() history.Pos {
	if n := len(p.Again); n > 0 {
		return p.Again[n-1].To
	}
	return p.Stop
}

// Defaults fills in the bounds that an export was made with, where none are given.
func Defaults(window *source.Window, since, until source.Bound) (_, _ source.Bound) {
	if window == nil {
		return since, until
	}
	return cmp.Or(since, window.Since), cmp.Or(until, window.Until)
}

// New reads the bounds.
func New(room *timeline.Room, q Query) (*Range, error) { return read(room, q, grower(room, q.Forest)) }

func grower(room *timeline.Room, known *lineage.Forest) func() (*lineage.Forest, error) {
	return sync.OnceValues(func() (*lineage.Forest, error) {
		if known != nil {
			return known, nil
		}
		return lineage.Trace(room)
	})
}

func read(room *timeline.Room, q Query, forest func() (*lineage.Forest, error)) (*Range, error) {
	r := &Range{Query: q, Room: room, forest: forest}
	if q.Since.Replica == q.Until.Replica && !q.Since.IsZero() && !q.Until.IsZero() && (q.Since.Pos > q.Until.Pos || q.Since.Time.After(q.Until.Time)) {
		return r, r.reversed()
	}
	r.clip()
	for _, bound := range []source.Bound{r.Since, r.Until} {
		if err := r.checkBound(bound); err != nil || len(r.Unread) > 0 {
			return r, err
		}
	}
	var cuts errgroup.Group
	if q.Since.Replica != "" {
		cuts.Go(r.readSince)
	}
	if q.Until.Replica != "" {
		cuts.Go(r.readUntil)
	}
	if err := cuts.Wait(); err != nil || len(r.Unread) > 0 {
		return r, err
	}
	if err := r.checkOrder(); errors.Is(err, ErrReversed) && len(r.clipped) > 0 {
		r.Unread = r.clipped // a bound was moved past the other, so all of the range is missing
		return r, nil
	} else if err != nil || len(r.Unread) > 0 {
		return r, err
	}
	return r, r.checkWindow()
}

// Lineages returns the room's forest.
func (r *Range) Lineages() (*lineage.Forest, error) { return r.forest() }

// CutAt fills the cut's holes: a skipped event belongs where its descendants do.
func (r *Range) CutAt(replica string, pos history.Pos) (*history.Cut, error) {
	owner, err := r.Room.Log(replica)
	if err != nil {
		return nil, err
	}
	progress, err := owner.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	return progress.Cut.Filled(), nil
}

// Completing returns the first restore after a position that gave a log the rest of some events, or zero.
func (r *Range) Completing(l *timeline.Log, events *history.Cut, after history.Pos) (history.Pos, error) {
	if after >= l.End {
		return 0, nil
	}
	if held, err := r.CutAt(l.Replica, max(after, l.Expired)); err != nil || held.Contains(events) {
		return 0, err
	}
	for _, life := range l.Lives(l.End) {
		if life.Base <= after || life.Start != timeline.Restored {
			continue
		}
		if first, err := life.First(); err != nil || first.Cut.Contains(events) {
			return life.Base, err
		}
	}
	return 0, nil
}

// clip moves positions onto the one log that is asked about, so that the rest of the range can be read.
func (r *Range) clip() {
	if !r.shows || len(r.Replicas) != 1 {
		return
	}
	l, err := r.Room.Log(r.Replicas[0])
	if err != nil || l.Expired >= l.End || r.Since.Replica == l.Replica && r.Since.Pos > l.End || r.Until.Replica == l.Replica && r.Until.Pos <= l.Expired {
		return
	}
	if r.Since.Replica == l.Replica && r.Since.Pos <= l.Expired {
		r.clipped, r.Since.Pos = l.Lacks(1, 1), l.Expired+1
	}
	if r.Until.Replica == l.Replica && r.Until.Pos > l.End {
		r.clipped, r.Until.Pos = append(r.clipped, Tail(l, r.Until.Pos)), l.End
	}
}

// checkBound notes a position that can't be read. A gap in a log that is itself asked about is left to its part.
func (r *Range) checkBound(b source.Bound) error {
	if b.Replica == "" {
		return nil
	}
	owner, err := r.Room.Log(b.Replica)
	switch {
	case err != nil && slices.Contains(r.Room.Members, b.Replica):
		r.Unread = []source.Missing{{Range: source.Range{Replica: b.Replica, From: 1}, Reason: source.Gap}}
	case err != nil:
		return err
	case b.Pos > owner.End:
		r.Unread = []source.Missing{Tail(owner, b.Pos)}
	default:
		if lacking := owner.Lacks(b.Pos, b.Pos); len(lacking) > 0 && (lacking[0].Reason == source.Expired || !slices.Contains(r.Replicas, b.Replica)) {
			r.Unread = lacking
		}
	}
	return nil
}

// Tail is what a log lacks past its end, through a position or zero.
func Tail(l *timeline.Log, through history.Pos) source.Missing {
	tail := source.Missing{Range: source.Range{Replica: l.Replica, From: l.End + 1, To: through}, Reason: source.Unflushed}
	if l.Tail == source.Unreachable {
		tail.Reason = source.Unavailable
	} else if l.Tail == source.Sealed && through == 0 {
		tail.Reason = source.Gap
	}
	return tail
}

// readUntil finds Events. After a gap a cut may lack events, which would end the range early on the other logs.
func (r *Range) readUntil() error {
	owner, err := r.Room.Log(r.Until.Replica)
	if err != nil {
		return err
	}
	progress, err := owner.ProgressAt(r.Until.Pos)
	if err != nil {
		return err
	}
	r.Events = progress.Cut.Filled()
	if !slices.Equal(r.Replicas, []string{owner.Replica}) {
		r.Events, err = r.Reach(owner, r.Until.Pos)
	}
	if lacking := owner.Lacks(1, r.Until.Pos); progress.Gapped && len(lacking) > 0 && !slices.Contains(r.Replicas, owner.Replica) {
		r.Unread = lacking[len(lacking)-1:]
	}
	return err
}

// checkOrder fails if each position that is a bound lies outside the other bound.
func (r *Range) checkOrder() error {
	if r.Since.IsZero() || r.Until.IsZero() || r.Since.Replica == r.Until.Replica {
		return nil
	}
	if owner, err := r.Room.Log(r.Until.Replica); err == nil {
		if before, err := r.Precedes(history.Place{Replica: owner.Replica, Pos: r.Until.Pos}); !before || err != nil {
			return err
		}
	}
	if owner, err := r.Room.Log(r.Since.Replica); err == nil {
		if part, err := r.end(owner); err != nil || r.Since.Pos <= part.Last() {
			return err
		}
	}
	return r.reversed()
}

// reversed is no wrong call if one of the bounds is an export's own: the other lies outside the file.
func (r *Range) reversed() error {
	w := r.Room.Window
	if w != nil && r.Since == w.Since {
		r.Unread = r.leftOut()
	}
	// So does a time past its end, which a record with a slow clock may have.
	if w != nil && len(r.Unread) == 0 && (r.Until == w.Until && r.Since != w.Since || !w.Until.IsZero() && r.Since.Replica != "" && r.Until.Replica == "" && r.Until.Time.After(w.Through)) {
		for _, l := range r.Room.Logs {
			if l.Tail == source.Excerpt {
				r.Unread = append(r.Unread, Tail(l, 0))
			}
		}
	}
	if len(r.Unread) > 0 {
		return nil
	}
	return fmt.Errorf("%w: %s is after %s", ErrReversed, r.Since, r.Until)
}

// checkWindow notes what an export has left out, if the range begins before the file's. Its own log says all about a position on it.
func (r *Range) checkWindow() error {
	w := r.Room.Window
	if w == nil || w.Since.IsZero() || r.Since.IsZero() || slices.Equal(r.Replicas, []string{r.Since.Replica}) {
		return nil
	}
	before, err := history.ReadCut(r.Room.Origins, w.Before)
	if err == nil && (r.Before != nil && !r.Before.Contains(before) || r.Before == nil && r.Since.Time.Before(w.From)) {
		r.Unread = r.leftOut()
	}
	if err != nil || r.Before == nil || r.Since.Replica == w.Since.Replica && r.Since.Pos >= w.Since.Pos {
		return err
	}
	// The bound's own log has in the range all that it applies again after a rollback.
	owner, err := r.Room.Log(r.Since.Replica)
	for i := 0; err == nil && i < len(owner.Restores) && len(r.Unread) == 0; i++ {
		if pos := owner.Restores[i]; pos >= r.Since.Pos {
			var restored *history.Cut
			if restored, err = r.CutAt(owner.Replica, pos); err == nil && !restored.Contains(before) {
				r.Unread = r.leftOut()
			}
		}
	}
	return err
}

func (r *Range) leftOut() (missing []source.Missing) {
	for _, l := range r.Room.Logs {
		if l.Expired > 0 {
			missing = append(missing, l.Lacks(1, 1)[0])
		}
	}
	return missing
}

// On puts the range to one log.
func (r *Range) On(l *timeline.Log) (*Part, error) {
	if len(r.Unread) > 0 {
		return nil, &source.MissingError{Missing: r.Unread}
	}
	part, err := r.end(l)
	if err != nil {
		return nil, err
	}
	missing, err := r.within(l, part.Missing, part.Last())
	if err == nil {
		part.Edge, err = r.within(l, part.Edge, part.Last())
	}
	if missing = slices.Concat(r.clipped, missing); err != nil {
		return nil, err
	}
	if expired, err := r.beginsInExpired(l); err != nil {
		return nil, err
	} else if expired {
		missing = append(missing, l.Lacks(1, 1)[0])
	}
	vouched, err := r.vouched(l, part)
	if n := len(l.Missing); !vouched && (n == 0 || l.Missing[n-1].To != 0) {
		missing = append(missing, Tail(l, 0))
	}
	endIsUnknown := l.Tail == source.Silent || l.Tail == source.Sealed || l.Tail == source.Unreachable
	if n := len(l.Missing); part.AtCut && endIsUnknown && (n == 0 || l.Missing[n-1].To != 0) {
		part.Edge = append(part.Edge, Tail(l, 0))
	}
	part.Missing = Sort(missing)
	return part, err
}

// within leaves out the missing ranges that lie before --since, by a log's records through some position.
func (r *Range) within(l *timeline.Log, missing []source.Missing, through history.Pos) (inside []source.Missing, _ error) {
	for _, m := range missing {
		if before, err := r.Follows(l, m, through); err != nil {
			return nil, err
		} else if !before {
			inside = append(inside, m)
		}
	}
	return inside, nil
}

// vouched reports whether nothing past a log's end can lie in the range, once a live one has been flushed.
func (r *Range) vouched(l *timeline.Log, part *Part) (bool, error) {
	w, latest := r.Room.Window, cmp.Or(r.Until.Time, r.Since.Time)
	ended := l.Tail == source.Closed || l.Tail == source.Sealed
	switch {
	case r.Until.Replica == l.Replica:
		return true, nil
	case l.Tail == source.Excerpt && w != nil && !w.Until.IsZero(): // a rollback or a wrong clock may lie in the rest
		if r.Events == nil {
			return !r.Until.Time.After(w.Through), nil
		}
		kept, err := history.ReadCut(r.Room.Origins, w.Events)
		return err == nil && kept.Contains(r.Events), err
	case !part.Open || ended && (w == nil || w.Through.IsZero() || r.Events != nil): // after a file's moment it may have been continued
		return true, nil
	case l.Tail != source.Live && l.Tail != source.Excerpt && !ended:
		return false, nil
	}
	if r.Until.IsZero() && !latest.IsZero() {
		if first, err := l.SeekTime(latest); first <= l.End || err != nil {
			return true, err
		}
	}
	switch {
	case l.Tail == source.Live:
		return !latest.After(r.Asked), nil
	case w != nil && !w.Through.IsZero():
		return !latest.After(w.Through), nil
	default: // the file doesn't say why the log ends
		return r.Until.IsZero() && latest.IsZero(), nil
	}
}
