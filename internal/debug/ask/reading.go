package ask

import (
	"context"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/tap"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Event finds an event on every replica of a room.
func (a *Asker) Event(ctx context.Context, room string, id history.ID) (event *inspect.Event, err error) {
	replayer := replay.New(a.Reducer)
	err = inspect.Read(ctx, a.Source, room, func(_ *scope.View, room *timeline.Room) (err error) {
		event, err = inspect.FindEvent(room, id, replayer)
		return err
	})
	return event, err
}

// Cut names the events that some replicas share, up to some bounds.
type Cut struct {
	Room     string
	Replicas []string
	At       []source.Bound
}

// span returns the range for which a reading speaks: that of two replicas that don't differ, or the end of one. A state at a bound needs none.
func (c Cut) span() (_ verdict.Span, speaksForOne bool) {
	span := verdict.Span{Room: c.Room, Replicas: c.Replicas, AtItsEnd: len(c.Replicas) == 1}
	if len(c.At) > 0 {
		span.Until = c.At[0] // the cut lies within each bound
	}
	return span, !span.AtItsEnd || len(c.At) == 0
}

// ReadAt brings a cut's replicas to its events, and reads there. What was read may come with an error that says what it lacks.
func ReadAt[T any](ctx context.Context, a *Asker, cut Cut, read func([]*inspect.Point) ([]T, error)) (found []T, points []*inspect.Point, err error) {
	var away []source.Missing
	readWith := func(replayer *replay.Replayer, room *timeline.Room) (found []T, points []*inspect.Point, err error) {
		logs, err := FindLogs(room, cut.Replicas...)
		if err == nil {
			points, err = inspect.MatchBeside(away, logs, replayer, cut.At...)
		}
		if err == nil {
			found, err = read(points)
		}
		return found, points, err
	}
	replayer := replay.ForReading(a.Reducer)
	readIn := func(room *timeline.Room) (err error) {
		if found, points, err = readWith(replayer, room); err != nil && replayer.SkippedARepeat() { // a later hash may show that it was applied
			if again, at, failure := readWith(replay.New(a.Reducer), room); failure == nil {
				found, points, err = again, at, nil
			}
		}
		return err
	}
	ctx = source.ForQuestion(ctx, a.Waiting)
	if span, speaksForOne := cut.span(); speaksForOne {
		err = inspect.ReadCovered(ctx, a.Source, span, func(room *timeline.Room, covered *verdict.Coverage) error {
			if away = nil; covered != nil && !span.AtItsEnd {
				away = covered.MayHaveLateParents()
			}
			if err := readIn(room); err != nil || !span.AtItsEnd && len(found) > 0 { // a difference stands, whatever is missing
				return err
			} else if len(away) > 0 {
				return inspect.Lacking(away)
			}
			return covered.Require()
		})
	} else {
		err = inspect.Read(ctx, a.Source, cut.Room, func(_ *scope.View, room *timeline.Room) error { return readIn(room) })
	}
	tap.Note("reading", found, err)
	return found, points, err
}

// FindLogs is inspect.Logs, and tells whoever mistyped a name which there are.
func FindLogs(room *timeline.Room, replicas ...string) ([]*timeline.Log, error) {
	logs, err := inspect.Logs(room, replicas...)
	if scope.UnknownReplica(err) {
		err = fmt.Errorf("%w; the captured ones are %s", err, render.Names(ReplicasOf(room)))
	}
	return logs, err
}

// ReplicasOf lists the names of a room's logs.
func ReplicasOf(room *timeline.Room) []string {
	names := make([]string, len(room.Logs))
	for i, log := range room.Logs {
		names[i] = log.Replica
	}
	return names
}
