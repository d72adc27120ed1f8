package inspect

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Listing is one log's records between two bounds.
type Listing struct {
	From, To history.Pos
	Notes    []string // on what lies beyond the log's ends

	log     *timeline.Log
	ranges  []source.Range
	missing []source.Missing
	open    bool // it ends wherever the log does
}

// List finds a range in one log.
func List(room *timeline.Room, replica string, since, until source.Bound) (*Listing, error) {
	since, until = scope.Defaults(room.Window, since, until)
	room, err := hearTheSilent(room, until, replica)
	if err != nil {
		return nil, err
	}
	ranges, err := scope.Open(room, scope.Query{Since: since, Until: until, Replicas: []string{replica}})
	if err != nil {
		return nil, err
	}
	l, err := listIn(ranges[0], replica, since, until)
	if err == nil && since.IsZero() && len(l.missing) == 0 {
		l.missing = scope.AllExpired(l.log.Log)
	}
	return l, err
}

// hearTheSilent has some replicas' recorders save what they hold, if a range has no end and any seems silent. So does one whose rooms wait in its spool.
func hearTheSilent(room *timeline.Room, until source.Bound, replicas ...string) (*timeline.Room, error) {
	isSilent := func(l *timeline.Log) bool {
		return l.Tail == source.Silent && (len(replicas) == 0 || slices.Contains(replicas, l.Replica))
	}
	if !until.IsZero() || !slices.ContainsFunc(room.Logs, isSilent) {
		return room, nil
	}
	return room.Fresh(replicas)
}

// lacked returns the ranges that an error names, if any.
func lacked(err error) []source.Missing {
	if lacking, is := errors.AsType[*source.MissingError](err); is {
		return lacking.Missing
	}
	return nil
}

// Log returns the log that is listed.
func (l *Listing) Log() *timeline.Log { return l.log }

func listIn(bounds *scope.Range, replica string, since, until source.Bound) (*Listing, error) {
	log, err := bounds.Room.Log(replica)
	if err != nil {
		return nil, err
	}
	part, err := bounds.Alone(log)
	if err != nil {
		return nil, err
	}
	first, err := bounds.First(log)
	if err != nil {
		return nil, err
	}
	l := &Listing{From: first, To: part.Last(), log: log, open: until.IsZero()}
	l.missing = scope.Sort(slices.Concat(part.Missing, scope.SealedEnds(log.Log, first-pauseAt(since), l.To)))
	last := l.To + pauseAt(until)
	if part.Open {
		last = log.End + 1
	}
	for _, m := range scope.UndoneRuns(log.Log) {
		if first+1-pauseAt(since) <= m.From && m.From <= last {
			l.missing = scope.Sort(append(l.missing, m))
		}
	}
	l.ranges = RangesOf(part, first)
	if log.Expired > 0 && first == log.Expired+1 && since.Replica != replica {
		l.Notes = append(l.Notes, fmt.Sprintf("positions up to %d are no longer kept", log.Expired))
	}
	if until.IsZero() && (log.Tail == source.Silent || log.Tail == source.Sealed) {
		l.Notes = append(l.Notes, fmt.Sprintf("the log was never closed, so the replica may have gone on past position %d", log.End))
	}
	if first <= l.To && len(l.missing) == 0 && first > 1 {
		if at, err := log.ProgressAt(first); err == nil && at.Blind { // the walk meets any failure
			l.Notes = append(l.Notes, "an earlier gap leaves the hashes other than the replica's, until its next restore or check")
		}
	}
	l.Notes = append(l.Notes, runNotes(log, first, part.Last()+pauseAt(until), part.Open)...)
	return l, nil
}

// RangesOf returns the positions of a log's part from some first one on, in order. Some may be missing.
func RangesOf(part *scope.Part, first history.Pos) (ranges []source.Range) {
	for _, r := range slices.Concat([]source.Range{{To: part.Stop}}, part.Again) {
		r.From = max(r.From, first)
		if n := len(ranges); n > 0 && ranges[n-1].To+1 == r.From {
			ranges[n-1].To = r.To
		} else if r.From <= r.To {
			ranges = append(ranges, r)
		}
	}
	return ranges
}

// pauseAt is 1 for a time, which takes in some of the pause between two records, and 0 for any other bound.
func pauseAt(b source.Bound) history.Pos {
	if b.Time.IsZero() {
		return 0
	}
	return 1
}

// runNotes says what is in doubt about the runs that make up a range of a log. An open range takes in whatever follows the log.
func runNotes(log *timeline.Log, first, last history.Pos, open bool) (notes []string) {
	if open {
		last = log.End + 1
	}
	if pos, why := log.Unheard(first, last); pos > 0 {
		notes = append(notes, fmt.Sprintf("replica %q may lack records, which no node has heard of, from position %d: %s", log.Replica, pos, why))
	}
	if log.Undated {
		notes = append(notes, fmt.Sprintf("replica %q was restarted, and only a clock that no node could check says which records came first", log.Replica))
	}
	return notes
}

// walker is Walk, or a replay.
type walker = func(log *timeline.Log, from, to history.Pos, visit Visit) error

// Walk has walk visit the records, up to the first that is missing or past those too. Its error names all that is missing.
// If expiry overtakes it before its first record it fails, so that the read can begin again.
func (l *Listing) Walk(pastMissing bool, walk walker, visit Visit) error {
	log, missing, begun := l.log, slices.Clone(l.missing), false
	for _, r := range l.ranges {
		if len(missing) > 0 && !pastMissing {
			r.To = min(r.To, missing[0].From-1)
		}
		for next := r.From; next <= r.To; {
			err := l.walkSaved(walk, log, r.From, r.To, func(e *timeline.Entry, state history.StateHash) error {
				if e.Pos < next {
					return nil
				}
				next, begun = e.Pos+1, true
				return visit(e, state)
			})
			if err == nil {
				break
			} else if found := newlyLost(log, err, next, r.To); len(found) > 0 { // it begins again, as walkSaved does
				if log, missing = log.Without(found), scope.Sort(append(missing, found...)); !pastMissing {
					r.To = min(r.To, missing[0].From-1)
				}
				continue
			} else if !pastMissing || !begun || !lacksOnly(err, source.Expired) {
				return err
			}
			later, failed := log.Later()
			if failed != nil || later.Expired <= log.Expired {
				return errors.Join(err, failed)
			}
			if log, r.From = later, next; r.From <= log.Expired {
				missing = append(missing, source.Missing{Range: source.Range{Replica: log.Replica, From: r.From, To: min(log.Expired, r.To)}, Reason: source.Expired})
				r.From, next = log.Expired+1, log.Expired+1
			}
		}
	}
	return Lacking(scope.Sort(missing))
}

// newlyLost returns what a read has found damaged or gone in a range, and the log had as saved.
func newlyLost(log *timeline.Log, failure error, from, to history.Pos) (lost []source.Missing) {
	lacking, ok := errors.AsType[*source.MissingError](failure)
	if !ok {
		return nil
	}
	for _, m := range lacking.Missing {
		if m.Replica == log.Replica && (m.Reason == source.Chain || m.Reason == source.Gap) && m.From <= to && m.To >= from {
			for _, r := range log.Saved(max(m.From, from), min(m.To, to)) {
				lost = append(lost, source.Missing{Range: r, Reason: m.Reason})
			}
		}
	}
	return lost
}

// walkSaved is walk for a log whose last records may be unsaved, and go with the node that has them.
// That fails a whole read, so the saved records in it are read again.
func (l *Listing) walkSaved(walk walker, log *timeline.Log, from, to history.Pos, visit Visit) error {
	var visited history.Pos
	failure := walk(log, from, to, func(e *timeline.Entry, state history.StateHash) error {
		visited = e.Pos
		return visit(e, state)
	})
	if !lacksOnly(failure, source.Unflushed) {
		return failure
	}
	shorter, err := log.Shrunk(failure)
	if err != nil {
		return err
	}
	lackingTheRest := func(reason source.Reason) error {
		return Lacking([]source.Missing{{Range: source.Range{Replica: log.Replica, From: max(from, visited+1), To: to}, Reason: reason}})
	}
	end := min(to, shorter.End)
	if lacking := shorter.Lacks(max(from, visited+1), end); len(lacking) > 0 {
		end = lacking[0].From - 1
	}
	// It begins again, since a replay that began further on would take the recorded values for its own.
	err = walk(shorter, from, end, func(e *timeline.Entry, state history.StateHash) error {
		if e.Pos <= visited {
			return nil
		}
		visited = e.Pos
		return visit(e, state)
	})
	switch {
	case lacksOnly(err, source.Unflushed): // it has shrunk again
		return lackingTheRest(source.Unavailable)
	case err != nil || end == to:
		return err
	case end < shorter.End || shorter.Tail == source.Unreachable:
		return lackingTheRest(source.Unavailable)
	case l.open:
		return nil
	}
	return lackingTheRest(source.Unflushed)
}

func lacksOnly(err error, reason source.Reason) bool {
	lacking, ok := errors.AsType[*source.MissingError](err)
	return ok && !slices.ContainsFunc(lacking.Missing, func(m source.Missing) bool { return m.Reason != reason })
}
