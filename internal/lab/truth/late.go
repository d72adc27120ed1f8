package truth

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// If every replica skips an origin's first event, no log holds it, and the logs are also those of
// a capture that began in a running room. What one of them lacks, it may then have had before.

// mayPrecede reports whether a fault is a skip that leaves the records of an event from before the
// capture: its log passes for a late one, and holds none of the event's ancestors but as what may be a repeat.
func (j *Judge) mayPrecede(f *fault) bool {
	idle := func(e int) bool { return !f.lineage.held.has(e) || !f.lineage.record(e).Changed() }
	return f.kind == report.Skipped && all(j.ancestors(f.event).list(), idle) && j.passesForLate(f.lineage)
}

// passesForLate reports whether a lineage follows an event that no log holds, which is an origin's first, or precedes a log's first.
func (j *Judge) passesForLate(l *lineage) bool {
	unheld := func(id history.ID) bool { _, held := j.numbers[id]; return !held }
	opening := func(l *lineage) (parents []history.ID) {
		if i := slices.IndexFunc(l.steps, func(s step) bool { return isEvent(s.Moment) }); i >= 0 {
			r := l.steps[i].Record
			for _, id := range append(slices.Clip(r.Parents), history.ID{Origin: r.ID.Origin, Seq: r.ID.Seq - 1}) {
				for ; id.Seq > 0; id.Seq-- {
					parents = append(parents, id)
				}
			}
		}
		return parents
	}
	return slices.ContainsFunc(l.counted.list(), func(e int) bool {
		r := j.events[e].moments[0].Record
		return slices.ContainsFunc(append(slices.Clip(r.Parents), r.ID), func(id history.ID) bool { return unheld(history.ID{Origin: id.Origin, Seq: 1}) })
	}) || len(opening(l)) > 0 && slices.ContainsFunc(j.lineages, func(other *lineage) bool { return slices.ContainsFunc(opening(other), unheld) })
}

// markPreceding has a difference that such a skip leaves, or a parent that is yet to come, count as a passing one, until its key is equal again.
func (j *Judge) markPreceding(p *pair) {
	for _, f := range slices.Concat(p.sides[0].faults, p.sides[1].faults) {
		if s := p.of[f.event]; s != nil && (f.comes || j.mayPrecede(f)) {
			for _, first := range s.cells {
				cells := p.cells[first.key]
				for i := slices.Index(cells, first); i < len(cells) && !cells[i].clean(); i++ {
					cells[i].passing = true
				}
			}
		}
	}
}

// onward returns the record at a place, and those with which its replica goes on from there, through restores and moves.
// It stops short of a snapshot that brings some event.
func (j *Judge) onward(from history.Place, lacked history.ID) []*sim.Moment {
	path, seen := []*sim.Moment{j.room.At(from)}, map[*sim.Moment]bool{}
	add := func(m *sim.Moment) {
		for p := m; p != nil && isRestore(m); p = p.Prev {
			if isEvent(p) && p.Record.ID == lacked {
				return
			}
		}
		if !seen[m] {
			path, seen[m] = append(path, m), true
		}
	}
	for i := 0; i < len(path); i++ {
		last := path[i]
		if next := last.Record.Pos + 1; int(next) <= len(j.room.Log(last.Replica)) {
			m := j.room.At(history.Place{Replica: last.Replica, Pos: next})
			if add(m); lastRecord(m.Prev) == last {
				continue
			}
		}
		for _, replica := range j.room.Replicas {
			for _, m := range j.room.Moments[replica] {
				if isRestore(m) && (lastRecord(m.Prev) == last || last.Record.Kind == history.Check && j.loadsLastState(m, last.Replica)) {
					add(m)
				}
			}
		}
	}
	return path
}

// noteLateParents finds the skips that are none, since the replica left that lineage and then applied the event.
// That is sure only if the view shows it, and that the lineage is out of use.
func (h *hearing) noteLateParents(l *lineage) {
	tip := history.Place{Replica: l.replica, Pos: l.tip().Record.Pos}
	for _, f := range l.faults {
		if f.kind != report.Skipped {
			continue
		}
		id := h.events[f.event].id
		path := h.onward(tip, id)
		at := slices.IndexFunc(path, func(m *sim.Moment) bool { return isEvent(m) && m.Record.ID == id })
		f.mayCome = at >= 0 && (!l.inUse || !h.Until.IsZero())
		f.overdue = f.mayCome && h.abandonsAnOldHole(l, id)
		f.comes = f.mayCome && !l.mayBeInUse && h.seesAll() && all(path[:at], func(m *sim.Moment) bool {
			return !isRestore(m) || m.Record.Pos > 1 && m.Replica == l.replica || m.Record.Extra.From.Pos > 0
		})
	}
}

// grace is how long a hole may last and be only a late parent: see the contract's point 9.
const grace = 10 * time.Second

// abandonsAnOldHole reports whether a lineage had gone on without an event for its grace, when a restore that is no restart replaced it.
// The time between two lives doesn't count, since each has its own clock.
func (j *Judge) abandonsAnOldHole(l *lineage, id history.ID) bool {
	e, tip := j.numbers[id], l.tip().Record
	if l.held.has(e) || !l.counted.has(e) || int(tip.Pos) == len(j.room.Log(l.replica)) ||
		j.cut(j.room.At(history.Place{Replica: l.replica, Pos: tip.Pos + 1})).covers(l.counted) {
		return false
	}
	var lasted, last int64
	for _, s := range l.steps[l.at[e]:] {
		if s.Moment == nil || s.Record == nil {
			continue
		} else if last != 0 && !isRestore(s.Moment) {
			lasted += s.Record.Time - last
		}
		last = s.Record.Time
	}
	return time.Duration(lasted) >= grace
}

// overdueSkips returns those that the view shows, as far as an early end of its range leaves both sides' records.
func (h *hearing) overdueSkips() []*fault {
	toTheEnd := *h
	toTheEnd.Until = verdict.Bound{}
	return h.faults(func(f *fault) bool {
		asASkip := *f
		asASkip.comes, asASkip.mayCome = false, false
		return f.overdue && h.seesStart() && h.precedesUntil(f.planted) && slices.ContainsFunc(h.compared, func(other *lineage) bool {
			return other.replica != f.lineage.replica && toTheEnd.shows(&asASkip, other) && h.precedesUntil(other.steps[other.at[f.event]].Moment)
		})
	})
}

// awaitsEvent reports whether a stretch may differ by a late parent: it follows the hole, on that event's keys or on a board.
func (h *hearing) awaitsEvent(p *pair, s *stretch) bool {
	for side, l := range p.sides {
		if slices.ContainsFunc(l.faults, func(f *fault) bool {
			return f.mayCome && slices.ContainsFunc(s.cells, func(c *cell) bool {
				return c.step[side] >= f.step && (h.room.Product != sim.KV{} || slices.Contains(p.keys(f.event), c.key))
			})
		}) {
			return true
		}
	}
	return false
}

// claimedOutOfView returns the retained first records that change a lineage by an event which an earlier restore's cut had claimed,
// if that restore or its source has expired. Those are also the records of a repeat of an event that was at first ignored.
func (h *hearing) claimedOutOfView(l *lineage) (late []step) {
	origins := new(history.Origins)
	expired := func(m *sim.Moment) bool { return m != nil && m.Record.Pos <= h.Expired[m.Replica] }
	for i, restore := range l.steps {
		if restore.Moment == nil || !isRestore(restore.Moment) || !expired(restore.Moment) && !expired(lastRecord(restore.Prev)) {
			continue
		}
		claimed, err := history.ReadCut(origins, restore.Record.Extra.Cut)
		for _, s := range l.steps[i:] {
			if err == nil && s.event != none && h.kept(s) && s.Record.Changed() && claimed.Has(origins.Dot(s.Record.ID)) {
				late = append(late, s)
			}
		}
	}
	return late
}
