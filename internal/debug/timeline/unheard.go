package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// Unwritten reports whether a log has no writer, so that the replica may have gone on in a run that no node knows.
func (l *Log) Unwritten() bool { return l.Tail == source.Closed || l.Inherited }

// StartsInDoubt returns the positions, in order, at which a run begins that some recorder has not vouched since.
// It leaves out the one that BeganInDoubt reports.
func (l *Log) StartsInDoubt() []history.Pos {
	starts := slices.Concat(l.Unproved, l.Unvouched)
	for _, w := range l.WrittenOff {
		if w.Pos <= l.End || !l.Unwritten() {
			starts = append(starts, w.Pos)
		}
	}
	starts = slices.Compact(slices.Sorted(slices.Values(starts)))
	if l.BeganInDoubt() {
		return starts[1:]
	}
	return starts
}

// BeganInDoubt reports whether the log's first run has no opening restore, and some recorder has not vouched since it began.
func (l *Log) BeganInDoubt() bool {
	unvouched := slices.Contains(l.Unvouched, 1) || l.WriteOffAt(1) != nil
	return unvouched && !slices.Contains(l.Restores, 1) && !slices.Contains(l.Unproved, 1)
}

// WriteOffAt returns the entry of WrittenOff for a position, or nil.
func (l *Log) WriteOffAt(pos history.Pos) *source.WriteOff {
	at, found := slices.BinarySearchFunc(l.WrittenOff, pos, func(w source.WriteOff, pos history.Pos) int { return cmp.Compare(w.Pos, pos) })
	if !found {
		return nil
	}
	return &l.WrittenOff[at]
}

// Heard is Fresh, for replicas whose logs may be Unwritten, or have Unproved positions. It then calls the roll,
// and if that finds the given silence or a worse, those logs read as silent.
func (r *Room) Heard(replicas []string, refusing source.Silence) (*Room, error) {
	named := func(l *Log) bool { return slices.Contains(replicas, l.Replica) }
	inDoubt := func(l *Log) bool { return named(l) && (l.Unwritten() || len(l.Unproved) > 0) }
	var silent error
	if caller, can := r.src.(source.RollCaller); can && slices.ContainsFunc(r.Logs, inDoubt) {
		reach := source.LastRun
		if slices.ContainsFunc(r.Logs, func(l *Log) bool { return named(l) && l.Unwritten() }) {
			reach = source.Now
		}
		silent = source.CallRoll(r.ctx, caller, r.Name, reach, refusing)
	} else if !slices.ContainsFunc(r.Logs, func(l *Log) bool { return named(l) && l.Tail != source.Closed }) {
		return r, nil
	}
	if silent != nil && !errors.Is(silent, source.ErrUnheard) {
		return nil, fmt.Errorf("room %q: %w", r.Name, silent)
	}
	room, err := r.Fresh(replicas)
	if err != nil {
		return nil, err
	}
	room.silent = silent
	for _, l := range room.Logs {
		if inDoubt(l) && source.SilenceOf(silent) >= refusing {
			l.Tail = source.Silent
		}
	}
	return room, nil
}

// Unheard returns the first position within some bounds before which a silent recorder may hold
// a run of the log, and what is known of that recorder. With all heard, or no such place, it returns zero.
func (l *Log) Unheard(from, to history.Pos) (_ history.Pos, why error) {
	places := l.StartsInDoubt()
	if l.Unwritten() {
		places = append(places, l.End+1)
	}
	places = slices.DeleteFunc(places, func(pos history.Pos) bool { return pos < from || to < pos })
	caller, can := l.Room.src.(source.RollCaller)
	if len(places) == 0 || !can {
		return 0, nil
	}
	silent, reach := l.Room.silent, source.Lately
	if places[0] <= l.End { // the records after it would move, which is worse than lagging
		reach = source.LastRun
	}
	if silent == nil {
		silent = source.Glance(l.Room.ctx, caller, l.Room.Name, reach)
	}
	if silent != nil {
		return places[0], silent
	}
	for _, pos := range places {
		if w := l.WriteOffAt(pos); w != nil {
			return pos, w.Err()
		}
	}
	return 0, nil
}

// RefusingUntraced is the least silence that refuses for a place at which no record points to a run: none, unless a member has had no run.
func (r *Room) RefusingUntraced() source.Silence {
	if r.MissesMember {
		return source.SomeSilent
	}
	return source.Unknown
}
