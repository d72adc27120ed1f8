package facts

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

var errNoTimeForALead = errors.New("a hole's grace would outlast the question's wait")

// leftBeforeRange reports whether a lineage is out of use, and has no event in the range.
func (f *Facts) leftBeforeRange(e *End) (bool, error) {
	if e.InUse || f.Extent.Since == nil {
		return false, nil
	}
	cut, err := f.CutOf(e)
	return err == nil && f.Extent.Since.Contains(cut), err
}

// Arrived returns, by replica, the late parents that were applied while the query waited. The extent doesn't have those records.
func (f *Facts) Arrived() map[string]*history.Cut { return f.arrived }

// ArrivedFor returns the events that a lineage's replica applied while the query waited.
func (f *Facts) ArrivedFor(e *End) (*history.Cut, error) {
	arrived := history.NewCut(f.Origins)
	if len(f.arrived) == 0 {
		return arrived, nil
	}
	logs, err := f.GoesOnIn(e, source.Live)
	for _, log := range logs {
		if cut := f.arrived[log.Replica]; cut != nil {
			arrived = arrived.Union(cut)
		}
	}
	return arrived, err
}

// awaitParents gives the young holes of live logs the rest of their grace. The range stays as it is, since a busy room always has a new one.
func (f *Facts) awaitParents(incidents []*judge.Incident) error {
	logs := f.Extent.Room.Logs
	if f.AsRead || !slices.ContainsFunc(logs, func(l *timeline.Log) bool { return l.Tail == source.Live }) {
		return nil
	}
	type doubt struct {
		Lack
		incident *judge.Incident
	}
	var doubts []doubt
	for _, incident := range incidents {
		for _, split := range incident.Splits {
			lacks, err := f.Lacks(split)
			if err != nil {
				return err
			}
			for _, l := range lacks {
				doubts = append(doubts, doubt{l, incident})
			}
		}
	}
	slices.SortFunc(doubts, func(a, b doubt) int { return judge.ComparePlaces(b.Shown, a.Shown) })
	awaited, old := map[*timeline.Log]*history.Cut{}, map[string]bool{}
	var deadline time.Time
	for _, d := range doubts {
		if old[d.Shown.Replica] {
			continue
		}
		left, err := f.Youth(d.Lack)
		if err != nil {
			return err
		} else if left <= 0 {
			old[d.Shown.Replica] = true
			continue
		}
		logs, err := f.lacking(d.Lack, d.incident)
		if err != nil {
			return err
		}
		for _, log := range logs {
			if awaited[log] == nil {
				awaited[log] = history.NewCut(f.Origins)
			}
			awaited[log].Add(d.Dot)
			if due := f.GraceEnds(d.Shown, left); due.After(deadline) {
				deadline = due
			}
		}
	}
	return f.await(awaited, deadline)
}

// lacking returns the live logs in which an event may yet come for one side of an incident.
func (f *Facts) lacking(l Lack, incident *judge.Incident) (logs []*timeline.Log, _ error) {
	if came, err := f.came(l, incident); came || err != nil {
		return nil, err
	}
	for _, e := range f.holders(incident, l.Side) {
		if loaded, err := f.hasSinceLoaded(e, l.Dot); err != nil {
			return nil, err
		} else if loaded {
			continue
		}
		live, err := f.GoesOnIn(e, source.Live)
		if err != nil {
			return nil, err
		}
		logs = append(logs, live...)
	}
	return logs, nil
}

// await reads on in some live logs until each has applied some events, or capture has passed a deadline.
func (f *Facts) await(awaited map[*timeline.Log]*history.Cut, deadline time.Time) error {
	read := map[*timeline.Log]history.Pos{}
	f.arrived = map[string]*history.Cut{}
	for log := range awaited {
		read[log], f.arrived[log.Replica] = log.End, history.NewCut(f.Origins)
	}
	if len(awaited) > 0 {
		defer source.Await(f.Ctx, "an event that seems skipped, and may only be late")()
	}
	tooLongForALead := source.IsForLead(f.Ctx) && source.Waited(f.Ctx)+time.Until(deadline) > HoleGrace+scope.Poll
	for began := time.Now(); len(awaited) > 0; {
		last := !time.Now().Before(deadline)
		head, err := f.Src.FreshHead(f.Ctx, f.Room, slices.Sorted(maps.Keys(f.arrived)))
		if err != nil {
			return err
		}
		room := timeline.At(f.Ctx, f.Src, f.Room, head)
		for log, events := range awaited {
			now, err := room.Log(log.Replica)
			if err != nil || now.Epoch != log.Epoch || now.Tail != source.Live || len(now.Lacks(read[log]+1, now.End)) > 0 {
				// It has done more than grow, so the query begins again, or refuses if that keeps happening.
				unread := source.Missing{Range: source.Range{Replica: log.Replica, From: read[log] + 1}, Reason: source.Unavailable}
				return fmt.Errorf("%w: %w", timeline.ErrRearranged, &source.MissingError{Missing: []source.Missing{unread}})
			}
			for e, err := range now.Scan(read[log]+1, now.End) {
				if err != nil {
					return err
				} else if e.Kind == history.Event && events.Has(f.Origins.Dot(e.ID)) {
					f.arrived[log.Replica].Add(f.Origins.Dot(e.ID))
				}
			}
			read[log] = max(read[log], now.End)
			if last || f.arrived[log.Replica].Contains(events) {
				delete(awaited, log)
			}
		}
		if len(awaited) == 0 {
			break
		} else if tooLongForALead {
			return errNoTimeForALead
		}
		if err := wait.For(f.Ctx, min(scope.NextPoll(began), time.Until(deadline))); err != nil {
			return err
		}
	}
	return nil
}
