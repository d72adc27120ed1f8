// Package inspect answers the questions around a verdict: what a log holds,
// what replaying it gives, what a state was, what became of an event, and where
// two reported hashes lie. Its memory grows with a room's state, never with
// its history.
//
// # What the readers refuse
//
//   - `state` and `diff` read back to the oldest write that is still visible, so `--key` is much quicker. If that write is missing,
//     has expired, or precedes a seal or a run that may be unheard, with no check since, they print the keys that are known and
//     exit 3. So does `state` if a later record finds a key with which a stored room may have begun. A whole state has no keys, so
//     `--key` doesn't narrow it.
//   - `diff` gives a missing parent up to 10 seconds to come, and exits 3 if its log falls silent first. So it does where a stored
//     state or a late start may explain a difference. `show` says `unknown` of an event that a replica may have applied before its
//     log began, in records that are lost, or by a snapshot with no `from`. It exits 3 for one that it finds nowhere, once any
//     record has expired.
//   - `cat`, `replay` and `history` exit 3 if every record has expired, or if `--since` lies past what is saved of a silent log.
//   - A hash that isn't found exits 3, and not 2, if its log may have begun late, or if the room has over ten drifts, since not
//     every set of those is tried.
package inspect

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Read runs work on a room that is opened for inspection, and again as scope.Read says.
func Read(ctx context.Context, src source.Source, name string, work func(*scope.View, *timeline.Room) error) error {
	return scope.Read(ctx, src, scope.Request{Room: name, MayBeUnheard: scope.UnknownReplica}, func(v *scope.View) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop() // ends the reading ahead
		head, err := v.ProvedHead(ctx)
		if err != nil {
			return err
		}
		return work(v, roomAt(ctx, src, name, head))
	})
}

// ReadCovered is Read, for a reader that speaks for a span. Its work gets the room once that has been flushed, and what says whether it is whole.
func ReadCovered(ctx context.Context, src source.Source, span verdict.Span, work func(*timeline.Room, *verdict.Coverage) error) error {
	span.CacheBytes = cacheBytes
	return Read(ctx, src, span.Room, func(v *scope.View, room *timeline.Room) error {
		if _, err := Logs(room, span.Replicas...); err != nil { // which the work meets too, and words
			return work(room, nil)
		}
		ctx, _ := room.Source()
		covered, err := verdict.Cover(ctx, src, v, span)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(covered.Room.Logs, func(l *timeline.Log) bool { return len(l.Unproved) > 0 }) {
			return work(covered.Room, covered)
		}
		head, err := v.ProvedHead(ctx)
		if err != nil {
			return err
		}
		return work(roomAt(ctx, src, span.Room, head), covered)
	})
}

// Open opens a room for one look.
func Open(ctx context.Context, src source.Source, name string) (*timeline.Room, error) {
	head, err := src.Head(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("room %q: %w", name, err)
	}
	return roomAt(ctx, src, name, head), nil
}

// cacheBytes is for one goroutine, which has no use for the large cache that a verdict wants.
const cacheBytes = 96 << 20

func roomAt(ctx context.Context, src source.Source, name string, head source.Head) *timeline.Room {
	room := timeline.At(ctx, src, name, head)
	room.CacheBytes, room.Clocks = cacheBytes, marks.Clocks(ctx, src, name)
	return room
}

// Logs looks replicas up by name. A member that was never captured is missing, not unknown.
func Logs(room *timeline.Room, replicas ...string) (logs []*timeline.Log, _ error) {
	for _, replica := range replicas {
		log, err := room.Log(replica)
		switch {
		case err == nil:
			logs = append(logs, log)
		case slices.Contains(room.Members, replica):
			return nil, Lacking([]source.Missing{{Range: source.Range{Replica: replica, From: 1}, Reason: source.Gap}})
		default:
			return nil, err
		}
	}
	return logs, nil
}

// Visit takes a record and the state hash after it.
type Visit func(e *timeline.Entry, state history.StateHash) error

// Walk visits what is saved of a range, in order, with the recorded state
// hashes. It steps over the ranges that the log is known to lack.
func Walk(log *timeline.Log, from, to history.Pos, visit Visit) error {
	return walk(log, from, to, func(e *timeline.Entry, at *position) error { return visit(e, at.state) })
}

// position is the recorded state hash after a record. A blind one lacks what the replica did in a gap.
type position struct {
	state history.StateHash
	blind bool
}

func walk(log *timeline.Log, from, to history.Pos, visit func(*timeline.Entry, *position) error) error {
	var at position
	var last history.Pos
	for _, part := range log.Saved(from, to) {
		gap, err := log.GapBefore(part.From)
		if at.blind = true; err == nil && (last == 0 || last+gap+1 != part.From) {
			at, err = positionBefore(log, part.From)
		}
		if err != nil {
			return err
		}
		for e, err := range log.Scan(part.From, part.To) {
			if err != nil {
				return err
			}
			at, last = position{at.state.After(e.Record), at.blind && e.Kind == history.Event}, e.Pos
			if err := visit(e, &at); err != nil {
				return err
			}
		}
	}
	return nil
}

// positionBefore says where the log stood just before pos. After records that
// were captured and then lost, only a later checkpoint knows that.
func positionBefore(log *timeline.Log, pos history.Pos) (position, error) {
	progress, err := log.ProgressAt(pos - 1)
	if err != nil {
		return position{}, err
	}
	known := position{progress.State, progress.Blind}
	if !known.blind {
		return known, nil
	}
	end := log.End
	if lacking := log.Lacks(pos, end); len(lacking) > 0 {
		end = lacking[0].From - 1
	}
	var next history.Checkpoint
	for reach, at := history.Pos(history.DefaultInterval), pos-1; next.Pos < pos && at < end; reach *= 2 {
		at = min(pos+reach, end)
		if next, err = log.Checkpoint(at); err != nil {
			return position{}, err
		}
	}
	if next.Pos < pos {
		return known, nil
	}
	var change history.StateHash
	for e, err := range log.Scan(pos, next.Pos) {
		if err != nil || e.Kind != history.Event {
			return known, err
		}
		change = change.After(e.Record)
	}
	return position{next.State.Sub(change), next.Blind}, nil
}

// Lacking is an error that names missing ranges, or nil if there are none.
func Lacking(missing []source.Missing) error {
	if len(missing) == 0 {
		return nil
	}
	return &source.MissingError{Missing: missing}
}
