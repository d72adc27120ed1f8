package archive

import (
	"math"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// excerpt works out which records a range rests on.
type excerpt struct {
	*scope.Range
	forest *lineage.Forest
	window *source.Window
	parts  map[string]*scope.Part
	kept   map[string]*source.Range
	holed  bool // a live log may yet get a parent of an event in the range
}

// keep returns the positions to keep of each log, and fills in the window that they make.
// They are premature if the range has a young hole, which a live log may yet fill.
func keep(bounds *scope.Range, window *source.Window) (ranges []source.Range, premature bool, err error) {
	x := &excerpt{Range: bounds, window: window, parts: map[string]*scope.Part{}, kept: map[string]*source.Range{}}
	if x.forest, err = bounds.Lineages(); err != nil {
		return nil, false, err
	}
	for _, l := range x.Room.Logs {
		part, err := x.On(l)
		if err != nil {
			return nil, false, err
		}
		if tail := scope.Tail(l, 0); l.Tail == source.Excerpt && slices.Contains(part.Missing, tail) {
			return nil, false, &source.MissingError{Missing: []source.Missing{tail}}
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
	if x.holed && err == nil {
		premature, err = x.endsLately()
	}
	return ranges, premature, err
}

// endsLately reports whether the range ends within a hole's grace of now, by any log's clock.
func (x *excerpt) endsLately() (bool, error) {
	for _, l := range x.Room.Logs {
		if stop := x.parts[l.Replica].Last(); stop > l.Expired && len(l.Lacks(stop, stop)) == 0 {
			if last, err := l.At(stop); err != nil || x.Asked.Sub(time.Unix(0, last.Time)) < scope.Grace {
				return true, err
			}
		}
	}
	return false, nil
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
		if kept.To = 0; l.Replica == x.Since.Replica { // which may be concurrent with --until
			kept.To = x.Since.Pos
		}
		for _, part := range []*scope.Part{x.parts[l.Replica], holding} {
			kept.To = max(kept.To, part.Last())
			for _, m := range slices.Concat(part.Missing, part.Edge) {
				kept.To = max(kept.To, m.From, m.To)
			}
			for _, m := range part.Edge {
				if m.From > part.Last()+1 && m.To != 0 { // the next record is what shows it to hold a rollback
					kept.To = max(kept.To, m.To+1)
				}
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
		rest, err := x.Completing(l, events, kept.To)
		if kept.To = max(kept.To, rest); err != nil {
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
	if err := x.keepOpenHoles(); err != nil {
		return err
	}
	x.keepSources()
	if err := x.closeLogs(); err != nil {
		return err
	}
	x.noteSources()
	return nil
}

// noteSources keeps the word of which lineages a replica went on to load. A question about some replicas compares those too.
func (x *excerpt) noteSources() {
	x.window.Sources = map[string][]history.Place{}
	note := func(replica string, life *lineage.Life, through history.Pos) {
		for life != nil && life.Base > x.kept[life.Begins.Replica].To {
			life, through = life.Source, life.From.Pos
		}
		if life == nil || life.Begins.Replica == replica {
			return
		}
		if at := life.Place(min(through, x.kept[life.Begins.Replica].To)); !slices.Contains(x.window.Sources[replica], at) {
			x.window.Sources[replica] = append(x.window.Sources[replica], at)
		}
	}
	for _, life := range x.forest.Lives {
		if life.Source != nil && (life.Base > x.kept[life.Begins.Replica].To || life.From.Pos > x.kept[life.From.Replica].To) {
			note(life.Begins.Replica, life.Source, life.From.Pos)
		}
	}
	for i := 0; i < len(x.Room.Logs) && x.Room.Window != nil; i++ {
		replica := x.Room.Logs[i].Replica
		for _, at := range x.Room.Window.Sources[replica] {
			note(replica, x.forest.At(at), at.Pos)
		}
	}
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

// keepOpenHoles keeps all that a replica went on to do, under any name, if that may show that it didn't skip an event.
func (x *excerpt) keepOpenHoles() error {
	var lives []*lineage.Life
	sequel := scope.Sequel{Forest: x.forest}
	for _, life := range x.forest.Lives {
		through := min(life.End, x.kept[life.Begins.Replica].To)
		if life.Base > through {
			continue
		}
		holes, err := sequel.Holes(life, through)
		if err != nil {
			return err
		}
		late, err := sequel.Applies(life, holes)
		if err != nil {
			return err
		}
		open := late.Size() > 0
		if !late.Contains(holes) {
			logs, err := sequel.Logs(life)
			if err != nil {
				return err
			}
			for _, l := range logs {
				open, x.holed = open || l.Tail == source.Sealed, x.holed || l.Tail == source.Live
			}
		}
		for _, dot := range slices.AppendSeq(slices.Collect(holes.Firsts()), holes.Tops()) {
			if open || !holes.Has(dot) {
				continue
			}
			lacking, err := sequel.MayHold(life, dot)
			if open = len(lacking) > 0; err != nil {
				return err
			}
		}
		if open {
			lives = append(lives, life)
		}
	}
	for seen := map[*lineage.Life]bool{}; len(lives) > 0; lives = lives[1:] {
		if life := lives[0]; !seen[life] {
			onward, err := life.Onward()
			if err != nil {
				return err
			}
			seen[life], x.kept[life.Begins.Replica].To, lives = true, history.MaxPos, slices.Concat(lives, life.Copies, onward)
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
	if err := x.keepSevered(); err != nil {
		return err
	}
	x.noteMoves()
	return x.openWindow()
}

// keepSevered keeps each restore whose source is missing from the range, since its lineage can't be compared.
func (x *excerpt) keepSevered() error {
	for _, life := range x.forest.Lives {
		l, err := x.Room.Log(life.Awaits.Replica)
		if err != nil || life.Source != nil || life.Awaits.Pos <= l.Expired {
			continue
		}
		lacking := append(l.Lacks(life.Awaits.Pos, life.Awaits.Pos), scope.Tail(l, 0))
		if before, err := x.Follows(l, lacking[0], life.End); err != nil {
			return err
		} else if kept := x.kept[life.Begins.Replica]; !before {
			kept.From = min(kept.From, life.Base)
		}
	}
	return nil
}

// noteMoves keeps the word that a replica went on under another name, since the restore that says so may be left out.
func (x *excerpt) noteMoves() {
	for _, life := range x.forest.Lives {
		if life.Source == nil || life.Source.End < life.Source.Log.End || life.Base >= x.kept[life.Begins.Replica].From || !life.TakesOver() {
			continue
		}
		if x.window.Continued == nil {
			x.window.Continued = map[string]string{}
		}
		x.window.Continued[life.From.Replica] = life.Begins.Replica
	}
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

// openWindow says which bounds of the other kind lie inside this one: those that come after every record before the range.
func (x *excerpt) openWindow() error {
	before, from := x.Before, x.Since.Time
	if before == nil {
		before = history.NewCut(x.Room.Origins)
	}
	if outer := x.Room.Window; outer != nil && outer.From.After(from) {
		from = outer.From
	}
	lasts := map[*timeline.Log]history.Pos{}
	for _, life := range x.forest.Lives {
		first, err := x.FirstIn(life)
		if err != nil {
			return err
		} else if first == life.FirstRecord() {
			continue
		}
		if lasts[life.Log] = first - 1; x.Before == nil {
			cut, err := x.CutAt(life.Log.Replica, first-1)
			if err != nil {
				return err
			}
			before = before.Union(cut)
		}
	}
	for l, pos := range lasts {
		if x.Before == nil {
			break
		}
		last, err := l.At(pos)
		if err != nil {
			return err
		}
		after, err := seekClock(last, 1, func(t time.Time) (bool, error) {
			first, err := l.SeekTime(t)
			return first > pos, err
		})
		if err != nil {
			return err
		} else if after.After(from) {
			from = after
		}
	}
	x.window.Before, x.window.From = before.Bytes(), from
	return nil
}

// seekClock moves away from a record's time, in growing steps, until a test holds. With right clocks the first step does.
// It stops before any time that a record can have, since a gap in which the clock went back lies in every range.
func seekClock(e *timeline.Entry, step time.Duration, test func(time.Time) (bool, error)) (time.Time, error) {
	const longest = 10 * 365 * 24 * time.Hour
	for t := time.Unix(0, e.Time).UTC().Add(step); ; t = t.Add(step) {
		if holds, err := test(t); holds || err != nil || t.Before(time.Unix(0, math.MinInt64)) {
			return t, err
		}
		if step.Abs() < longest {
			step *= 8
		}
	}
}
