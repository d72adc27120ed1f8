package truth

import (
	"bytes"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/sim"
)

// A restore of a state that no log holds shows as a drift whatever went wrong before it. Its keys and its replica must still fit that.

// spoiled returns the keys in which a lineage differs from what its events give, each applied once and rightly: at its end, and ever.
func (j *Judge) spoiled(l *lineage) (last, ever map[string]bool) {
	last, ever = map[string]bool{}, map[string]bool{}
	real, right := sim.State{}, sim.State{}
	for _, s := range l.steps {
		var writes []history.Change
		if s.event != none {
			moments := j.events[s.event].moments
			r := moments[max(0, slices.IndexFunc(moments, func(m *sim.Moment) bool { return m.Fault != sim.Content }))].Record
			writes = sim.Effect(j.room.Product, r.ID, r.Payload, right)
			right.Write(writes)
		}
		if s.Moment != nil {
			real.Write(s.Writes)
			if isRestore(s.Moment) && s.Fault == "" { // the stored state
				right.Write(s.Writes)
			}
			writes = append(writes, s.Writes...)
		}
		for _, c := range writes {
			if delete(last, c.Key); !bytes.Equal(real[c.Key], right[c.Key]) && (j.room.Whole == 0 || c.Key != history.WholeKey) {
				last[c.Key], ever[c.Key] = true, true
			}
		}
	}
	return last, ever
}

// fitsDamage reports whether a drift's keys really went wrong: on its replica, on two that outvote it, or by the order of two events of a cut.
func (h *hearing) fitsDamage(c *report.Culprit, cut *events) bool {
	named := func(key string) bool { return len(c.Keys) == 0 || h.room.Whole > 0 || slices.Contains(c.Keys, key) }
	fits := func(keys map[string]bool) bool { return slices.ContainsFunc(slices.Collect(maps.Keys(keys)), named) }
	if h.anyPair(func(p *pair) bool {
		return h.crosses(p, func(x, y int, key string) bool {
			return (cut.has(x) || cut.has(y)) && (named(key) || h.room.Product != sim.KV{}) // a cascade passes it on
		})
	}) {
		return true
	}
	if pos := c.Positions[c.Replica]; pos > 0 {
		found := h.room.At(history.Place{Replica: c.Replica, Pos: pos})
		if isEvent(found) && h.kept(step{found, none}) && lastRecord(found.Prev) != nil { // it shows what it finds, and may overwrite that
			found = found.Prev
		}
		if last, _ := h.spoiled(h.newLineage(found)); fits(last) {
			return true
		}
	}
	wrong := map[string]bool{}
	for _, l := range h.lineages {
		if _, ever := h.spoiled(l); fits(ever) && l.replica != c.Replica {
			wrong[l.replica] = true
		}
	}
	return len(wrong) >= 2 || len(wrong) == 1 && c.Replica == ""
}
