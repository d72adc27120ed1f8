package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

func (j *Judge) hidesADrift() bool {
	return slices.ContainsFunc(j.lineages, func(l *lineage) bool { return l.hidesDrift })
}

// hasASnapshotWithTwoSources reports whether one of some lineages has a restore with no "from", at a cut that some record off that lineage has too.
func (j *Judge) hasASnapshotWithTwoSources(lineages []*lineage) bool {
	for _, l := range lineages {
		for _, s := range l.steps {
			if s.Moment == nil || !isRestore(s.Moment) || s.Prev == nil || s.Record.Extra.From.Pos > 0 {
				continue
			}
			cut := j.cut(s.Moment)
			for _, moments := range j.room.Moments {
				if slices.ContainsFunc(moments, func(m *sim.Moment) bool { return m.Record != nil && !l.passes(m) && j.cut(m).equal(cut) }) {
					return true
				}
			}
		}
	}
	return false
}

// checkAgainst judges a report on a part of a room, which may rightly rest on records off that part's real lineages. What it names
// must still be real, and on the replica that did it. Something must last if the part ends unequal, and nothing may if it is sound.
func (h *hearing) checkAgainst(whole *Judge) *Mistake {
	everyLog := h.View
	everyLog.Replicas = nil
	room := whole.hear(h.report, everyLog)
	room.ofAPart = true
	m := worst(h.checkForm(), room.checkLead(), room.checkSuspect())
	if h.report.Outcome == verdict.Refused {
		return worst(m, h.checkRefusal())
	}
	for _, c := range []*verdict.Culprit{h.report.Culprit, h.report.Lasting} {
		if c == nil {
			continue
		}
		_, unreal := room.recognize(c)
		if m = worst(m, unreal); c.Healed == verdict.Unhealed && h.provablySound() {
			m = worst(m, mistake("a split lasts among sound replicas", "%s", c.Kind))
		}
	}
	return worst(m, h.checkNothingIsMissing(), h.checkEnds(), h.checkStatedHashes())
}
