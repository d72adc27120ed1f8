package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
)

// To prove that a split has healed takes its records, and at times those of its log's start. But most of a long room's
// splits come well after one that lasts, and then they can't be named whether they have healed or not.

// watershedDistances are how many events past a lasting split a watershed is sought. The second outlasts most partitions.
var watershedDistances = []uint64{8, 128} // in rounds of the pass

// watershed is a place on each lineage. A split is before it if all had its events by then, and after it if none had heard of them.
// Each one before it then ranks before each one after it.
type watershed struct {
	places        []history.Place
	common, heard *history.Cut
}

// contenders returns those of the range's splits that may be the culprit, or the earliest that lasts.
func (d *draft) contenders(current []*finding.Finding) []*finding.Finding {
	if d.inquiry.Oracle || !d.inquiry.Incident.IsZero() {
		return current
	}
	ranksByPlace := func(found *finding.Finding) bool { return found.Pivot().Seq == 0 || found.Kind == judge.OwnDrift }
	if len(d.Hidden) > 0 || len(d.Extent.Ends) > facts.SideBySide || slices.ContainsFunc(current, ranksByPlace) {
		return current
	}
	lasting, events := d.firstToLast(current)
	if lasting == nil {
		return current
	}
	for _, rounds := range watershedDistances {
		distance := rounds * d.inquiry.pace()
		if !slices.ContainsFunc(current, func(found *finding.Finding) bool { return d.EventsAt(found.Shown()) > events+distance }) {
			break
		}
		if before := d.splitsBefore(d.watershedAt(events+distance), current); slices.Contains(before, lasting) {
			return before
		}
	}
	return current
}

// firstToLast returns the split with the fewest events before it that doesn't seem healed, if it is proved to last.
func (d *draft) firstToLast(current []*finding.Finding) (first *finding.Finding, events uint64) {
	for _, found := range current {
		if n := d.EventsAt(found.Shown()); (first == nil || n < events) && !d.Damage.SeemsHealed(found) {
			first, events = found, n
		}
	}
	if first == nil || d.Healer.Healing(first) != report.Unhealed {
		return nil, 0
	}
	return first, events
}

// watershedAt returns the one at each lineage's last checkpoint with some number of events, or nil.
func (d *draft) watershedAt(events uint64) *watershed {
	for _, e := range d.Extent.Ends {
		life, pos := e.Near(events)
		go life.Log.Checkpoint(pos) //nolint:errcheck // it is asked again below
	}
	w := new(watershed)
	for _, e := range d.Extent.Ends {
		life, pos := e.Near(events)
		checkpoint, err := life.Log.Checkpoint(pos)
		if err != nil || checkpoint.Blind || checkpoint.Pos <= life.Base {
			return nil // all the splits are then looked at
		}
		cut, err := history.ReadCut(d.Origins, checkpoint.Cut)
		if err != nil {
			return nil
		}
		filled := cut.Filled()
		w.places = append(w.places, life.Place(checkpoint.Pos))
		w.common, w.heard = filled.Intersect(cmp.Or(w.common, filled)), cut.Union(cmp.Or(w.heard, cut))
	}
	if w.heard.HasHoles() { // an event that none has applied may have ancestors that none has heard of
		return nil
	}
	return w
}

// splitsBefore returns the splits before a watershed, or nil unless all the others lie after it.
func (d *draft) splitsBefore(w *watershed, current []*finding.Finding) (before []*finding.Finding) {
	if w == nil {
		return nil
	}
	for _, found := range current {
		early, late := true, true
		for _, id := range []history.ID{found.ID, found.With, found.Descendant} {
			if id.Seq != 0 {
				dot := d.Origins.Dot(id)
				early, late = early && w.common.Has(dot), late && !w.heard.Has(dot)
			}
		}
		for _, at := range [...]history.Place{found.At[0], found.At[1], found.WithAt[0], found.WithAt[1]} {
			if at.Replica != "" {
				early = early && slices.ContainsFunc(w.places, func(divide history.Place) bool { return d.LeadsTo(at, divide) })
				late = late && slices.ContainsFunc(w.places, func(divide history.Place) bool { return d.LeadsTo(divide, at) })
			}
		}
		if early {
			before = append(before, found)
		} else if !late {
			return nil
		}
	}
	return before
}
