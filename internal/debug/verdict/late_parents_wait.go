package verdict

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
func (x *lateParents) leftBeforeRange(e *end) (bool, error) {
	if e.inUse || x.extent.since == nil {
		return false, nil
	}
	cut, err := x.cutOf(e)
	return err == nil && x.extent.since.Contains(cut), err
}

// arrivedFor returns the events that a lineage's replica applied while the query waited.
func (x *lateParents) arrivedFor(e *end) (*history.Cut, error) {
	arrived := history.NewCut(x.origins)
	if len(x.arrived) == 0 {
		return arrived, nil
	}
	logs, err := x.goesOnIn(e, source.Live)
	for _, log := range logs {
		if cut := x.arrived[log.Replica]; cut != nil {
			arrived = arrived.Union(cut)
		}
	}
	return arrived, err
}

// awaitParents gives the young holes of live logs the rest of their grace. The range stays as it is, since a busy room always has a new one.
func (x *lateParents) awaitParents(incidents []*judge.Incident) error {
	logs := x.extent.Room.Logs
	if x.asRead || !slices.ContainsFunc(logs, func(l *timeline.Log) bool { return l.Tail == source.Live }) {
		return nil
	}
	type doubt struct {
		lack
		incident *judge.Incident
	}
	var doubts []doubt
	for _, incident := range incidents {
		for _, split := range incident.Splits {
			lacks, err := x.lacks(split)
			if err != nil {
				return err
			}
			for _, l := range lacks {
				doubts = append(doubts, doubt{l, incident})
			}
		}
	}
	slices.SortFunc(doubts, func(a, b doubt) int { return judge.ComparePlaces(b.shown, a.shown) })
	awaited, old := map[*timeline.Log]*history.Cut{}, map[string]bool{}
	var deadline time.Time
	for _, d := range doubts {
		if old[d.shown.Replica] {
			continue
		}
		left, err := x.youth(d.lack)
		if err != nil {
			return err
		} else if left <= 0 {
			old[d.shown.Replica] = true
			continue
		}
		logs, err := x.lacking(d.lack, d.incident)
		if err != nil {
			return err
		}
		for _, log := range logs {
			if awaited[log] == nil {
				awaited[log] = history.NewCut(x.origins)
			}
			awaited[log].Add(d.dot)
			if due := x.graceEnds(d.shown, left); due.After(deadline) {
				deadline = due
			}
		}
	}
	return x.await(awaited, deadline)
}

// look is some logs, all of whose records were saved by some time.
type look struct {
	at   time.Time
	logs []source.Log
}

// has reports whether a record of a log, as it is now, was among those.
func (l look) has(log *timeline.Log, pos history.Pos) bool {
	return slices.ContainsFunc(l.logs, func(then source.Log) bool {
		return then.Replica == log.Replica && then.Epoch == log.Epoch && pos <= then.End
	})
}

// graceEnds returns when a hole will have lasted. That counts from the query's first sight of it, since it may have opened during an earlier wait.
func (in *inquiry) graceEnds(shown history.Place, left time.Duration) time.Time {
	due := in.extent.measured.Add(left)
	log, err := in.extent.Log(shown.Replica)
	if err == nil {
		due = due.Add(-log.Idle) // what is left counts from the log's last record
	}
	if err == nil && in.firstLook.has(log, shown.Pos) {
		due = in.firstLook.at.Add(min(holeGrace, due.Sub(in.firstLook.at)))
	}
	if known, seen := in.holesDue[shown]; seen && known.Before(due) {
		return known
	}
	in.holesDue[shown] = due
	return due
}

// lacking returns the live logs in which an event may yet come for one side of an incident.
func (x *lateParents) lacking(l lack, incident *judge.Incident) (logs []*timeline.Log, _ error) {
	if came, err := x.came(l, incident); came || err != nil {
		return nil, err
	}
	for _, e := range x.holders(incident, l.side) {
		if loaded, err := x.hasSinceLoaded(e, l.dot); err != nil {
			return nil, err
		} else if loaded {
			continue
		}
		live, err := x.goesOnIn(e, source.Live)
		if err != nil {
			return nil, err
		}
		logs = append(logs, live...)
	}
	return logs, nil
}

// await reads on in some live logs until each has applied some events, or capture has passed a deadline.
func (x *lateParents) await(awaited map[*timeline.Log]*history.Cut, deadline time.Time) error {
	read := map[*timeline.Log]history.Pos{}
	x.arrived = map[string]*history.Cut{}
	for log := range awaited {
		read[log], x.arrived[log.Replica] = log.End, history.NewCut(x.origins)
	}
	if len(awaited) > 0 {
		defer source.Await(x.ctx, "an event that seems skipped, and may only be late")()
	}
	tooLongForALead := source.IsForLead(x.ctx) && source.Waited(x.ctx)+time.Until(deadline) > holeGrace+scope.Poll
	for began := time.Now(); len(awaited) > 0; {
		last := !time.Now().Before(deadline)
		head, err := x.src.FreshHead(x.ctx, x.Room, slices.Sorted(maps.Keys(x.arrived)))
		if err != nil {
			return err
		}
		room := timeline.At(x.ctx, x.src, x.Room, head)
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
				} else if e.Kind == history.Event && events.Has(x.origins.Dot(e.ID)) {
					x.arrived[log.Replica].Add(x.origins.Dot(e.ID))
				}
			}
			read[log] = max(read[log], now.End)
			if last || x.arrived[log.Replica].Contains(events) {
				delete(awaited, log)
			}
		}
		if len(awaited) == 0 {
			break
		} else if tooLongForALead {
			return errNoTimeForALead
		}
		if err := wait.For(x.ctx, min(scope.NextPoll(began), time.Until(deadline))); err != nil {
			return err
		}
	}
	return nil
}
