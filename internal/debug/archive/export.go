package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// exportTries is how often an export begins again because what it was copying has moved or expired.
const exportTries = 4

// Request asks for a room between two bounds.
type Request struct {
	Room         string
	Since, Until source.Bound
	Progress     func(done, total int64) // as in Plan
}

// Export writes all that it takes to answer questions about a range.
func Export(ctx context.Context, path string, src source.Source, q Request) (summary Summary, err error) {
	outrun := false
	for range exportTries {
		var plan Plan
		if plan, err = q.plan(ctx, src); err == nil {
			plan.NewestFirst = outrun
			summary, err = Write(ctx, path, src, plan)
		}
		if lack, ok := errors.AsType[*source.MissingError](err); ok && !outrun && slices.ContainsFunc(lack.Missing, isExpired) {
			outrun = true
		} else if !errors.Is(err, timeline.ErrRearranged) {
			break
		}
	}
	return summary, err
}

func (q Request) plan(ctx context.Context, src source.Source) (plan Plan, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop() // ends the reading ahead
	plan = Plan{Room: q.Room, Progress: q.Progress}
	head, err := src.Head(ctx, q.Room)
	if err != nil {
		return plan, fmt.Errorf("room %q: %w", q.Room, err)
	}
	window := &source.Window{Through: time.Now().UTC()}
	window.Since, window.Until = scope.Defaults(head.Window, q.Since, q.Until)
	// Marks are bound to the logs' ends, so a file that stops short has no use for them.
	if window.Until.IsZero() {
		if plan.Marks, err = CollectMarks(ctx, src, q.Room); err != nil {
			return plan, err
		}
	}
	var replicas []string
	for _, log := range head.Logs {
		replicas = append(replicas, log.Replica)
	}
	asked := window.Through
	if plan.Head, err = src.FreshHead(ctx, q.Room, replicas); err != nil {
		return plan, err
	}
	if head.Window != nil {
		window.Through = head.Window.Through
	} else if slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Tail == source.Excerpt }) {
		window.Through = time.Time{}
	}
	if plan.Head.Window = window; window.Since.IsZero() && window.Until.IsZero() {
		return plan, nil
	}
	whole := plan.Head
	whole.Window, whole.Logs = head.Window, slices.Clone(whole.Logs)
	room := timeline.At(ctx, src, q.Room, whole)
	room.CacheBytes = 96 << 20
	bounds, err := scope.New(room, scope.Query{Since: window.Since, Until: window.Until, Replicas: replicas, Asked: asked})
	if err != nil {
		return plan, err
	}
	plan.Ranges, err = keep(bounds, window)
	return plan, err
}

// excerpt works out which records a range rests on.
type excerpt struct {
	*scope.Range
	forest *lineage.Forest
	window *source.Window
	parts  map[string]*scope.Part
	kept   map[string]*source.Range
}

// keep returns the positions to keep of each log, and fills in the window that they make.
func keep(bounds *scope.Range, window *source.Window) (ranges []source.Range, err error) {
	x := &excerpt{Range: bounds, window: window, parts: map[string]*scope.Part{}, kept: map[string]*source.Range{}}
	if x.forest, err = bounds.Lineages(); err != nil {
		return nil, err
	}
	for _, l := range x.Room.Logs {
		part, err := x.On(l)
		if err != nil {
			return nil, err
		}
		if tail := scope.Tail(l, 0); l.Tail == source.Excerpt && slices.Contains(part.Missing, tail) {
			return nil, &source.MissingError{Missing: []source.Missing{tail}}
		}
		x.parts[l.Replica], x.kept[l.Replica] = part, &source.Range{Replica: l.Replica, From: 1, To: history.MaxPos}
	}
	if !x.Until.IsZero() {
		err = x.findEnds()
	}
	if !x.Since.IsZero() && err == nil {
		err = x.findStarts()
	}
	for _, l := range x.Room.Logs {
		ranges = append(ranges, *x.kept[l.Replica])
	}
	return ranges, err
}

// findEnds keeps every record of the range's events, also on the bound's own log and on one that lags, and the snapshots' sources.
func (x *excerpt) findEnds() error {
	events := x.Events
	if events == nil {
		events = history.NewCut(x.Room.Origins)
		for _, l := range x.Room.Logs {
			cut, err := x.CutAt(l.Replica, x.parts[l.Replica].Stop)
			if err != nil {
				return err
			}
			events = events.Union(cut)
		}
	}
	vouched := events
	for _, l := range x.Room.Logs {
		holding, err := x.Holding(l, events)
		if err != nil {
			return err
		}
		kept := x.kept[l.Replica]
		kept.To = 0
		for _, part := range []*scope.Part{x.parts[l.Replica], holding} {
			kept.To = max(kept.To, part.Last())
			for _, m := range part.Missing {
				kept.To = max(kept.To, m.From, m.To)
			}
			if part.Open && l.Tail != source.Live && l.Tail != source.Closed {
				kept.To = history.MaxPos
			}
		}
		if holding.Open && l.Tail == source.Excerpt && x.window.Through.IsZero() {
			vouched = history.NewCut(x.Room.Origins)
		}
		if err := x.keepLateParents(l, events); err != nil {
			return err
		}
	}
	if outer := x.Room.Window; outer != nil && !outer.Until.IsZero() {
		cut, err := history.ReadCut(x.Room.Origins, outer.Events)
		if err != nil {
			return err
		}
		vouched = vouched.Intersect(cut)
	}
	x.window.Events = vouched.Bytes()
	x.keepSources()
	return x.closeLogs()
}

// keepLateParents goes on through the records that show a log not to have skipped an event.
func (x *excerpt) keepLateParents(l *timeline.Log, events *history.Cut) error {
	kept := x.kept[l.Replica]
	for _, life := range x.forest.Of(l.Replica) {
		if life.Base <= kept.To || !life.Restarts() {
			continue
		}
		first, err := life.First()
		if err != nil || first.Cut.Contains(events) {
			return err
		}
		last, err := life.Last()
		if err != nil {
			return err
		}
		if late := last.Cut.Intersect(events); !first.Cut.Contains(late) {
			if kept.To, _, err = life.LastInside(late, life.Base); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepSources goes on through the places that the snapshots in the range were taken from.
func (x *excerpt) keepSources() {
	for grew := true; grew; {
		grew = false
		for _, life := range x.forest.Lives {
			for _, from := range []history.Place{life.From, life.Awaits} {
				if kept := x.kept[from.Replica]; kept != nil && life.Base <= x.kept[life.Begins.Replica].To && kept.To < from.Pos {
					kept.To, grew = from.Pos, true
				}
			}
		}
	}
}

// closeLogs adds one saved record to each, which shows that the replica went on, and finds the time through which the file is whole.
func (x *excerpt) closeLogs() error {
	if !x.Until.Time.IsZero() && x.Until.Time.Before(x.window.Through) {
		x.window.Through = x.Until.Time
	}
	for _, l := range x.Room.Logs {
		kept := x.kept[l.Replica]
		later := l.Saved(min(kept.To, l.End)+1, l.End)
		if len(later) == 0 || later[0].From == l.End {
			kept.To = history.MaxPos
			continue
		}
		if kept.To = later[0].From; x.Events == nil {
			continue
		}
		last, err := l.At(kept.To)
		if err != nil {
			return err
		}
		through, err := seekClock(last, -1, func(t time.Time) (bool, error) {
			pos, err := l.LastBy(t)
			return pos < kept.To, err
		})
		if err != nil {
			return err
		} else if through.Before(x.window.Through) {
			x.window.Through = through
		}
	}
	return nil
}

// findStarts begins every log at one cut, so that the file has all the records of each event that any log has in the range.
func (x *excerpt) findStarts() error {
	before := x.Before
	for _, life := range x.forest.Lives {
		first, err := x.FirstIn(life)
		if err != nil {
			return err
		} else if first > life.End || life.Base > x.parts[life.Begins.Replica].Last() {
			continue
		}
		held, err := life.Log.ProgressAt(max(first-1, life.Base))
		if err != nil {
			return err
		} else if before == nil {
			before = held.Cut.Filled()
		}
		before = before.Intersect(held.Cut.Filled())
	}
	for _, l := range x.Room.Logs {
		first, err := x.firstNeeded(l, before)
		if err != nil {
			return err
		}
		// The record before it proves where the range begins.
		if earlier := l.Saved(l.Expired+1, first-1); len(earlier) > 0 {
			x.kept[l.Replica].From = earlier[len(earlier)-1].To
		}
	}
	for _, life := range x.forest.Lives {
		if kept := x.kept[life.From.Replica]; kept != nil && life.Base >= x.kept[life.Begins.Replica].From {
			kept.From = min(kept.From, life.From.Pos)
		}
	}
	if before == nil { // no log has a record in the range
		before = history.NewCut(x.Room.Origins)
		for _, l := range x.Room.Logs {
			cut, err := x.CutAt(l.Replica, l.End)
			if err != nil {
				return err
			}
			before = before.Union(cut)
		}
	}
	x.window.Before = before.Bytes()
	return x.openLogs()
}

// firstNeeded returns the position of a log's first record that lies in the range or outside a cut, or of the first that is missing from it.
func (x *excerpt) firstNeeded(l *timeline.Log, before *history.Cut) (history.Pos, error) {
	first, err := x.First(l)
	if err != nil {
		return 0, err
	}
	part := x.parts[l.Replica]
	if first = min(first, max(part.Stop, 1)); len(part.Missing) > 0 {
		first = min(first, part.Missing[0].From)
	}
	for _, life := range x.forest.Of(l.Replica) {
		if before == nil || life.Base >= first {
			break
		}
		if outside, err := scope.FirstOutside(life, before); outside <= life.End || err != nil {
			return min(first, outside), err
		}
	}
	return first, nil
}

// openLogs finds the time from which the file is whole.
func (x *excerpt) openLogs() error {
	if x.window.From = x.Since.Time; x.Before == nil {
		return nil
	}
	if outer := x.Room.Window; outer != nil {
		x.window.From = outer.From
	}
	for _, l := range x.Room.Logs {
		kept := x.kept[l.Replica]
		if kept.From <= l.Expired+1 || len(l.Lacks(kept.From, kept.From)) > 0 {
			continue
		}
		first, err := l.At(kept.From)
		if err != nil {
			return err
		}
		from, err := seekClock(first, 1, func(t time.Time) (bool, error) {
			pos, err := l.SeekTime(t)
			return pos > kept.From, err
		})
		if err != nil {
			return err
		} else if from.After(x.window.From) {
			x.window.From = from
		}
	}
	return nil
}

// seekClock moves away from a record's time, in growing steps, until a test holds. With right clocks the first step does.
func seekClock(e *timeline.Entry, step time.Duration, test func(time.Time) (bool, error)) (time.Time, error) {
	const longest = 10 * 365 * 24 * time.Hour
	for t := time.Unix(0, e.Time).UTC().Add(step); ; t = t.Add(step) {
		if holds, err := test(t); holds || err != nil {
			return t, err
		}
		if step.Abs() < longest {
			step *= 8
		}
	}
}
