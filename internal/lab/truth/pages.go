package truth

import (
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

func (j *Judge) hidesADrift() bool {
	return slices.ContainsFunc(j.lineages, func(l *lineage) bool { return l.hidesDrift })
}

// hasASnapshotWithTwoSources reports whether a page's lineage has a restore with no "from", at a cut that some record off that lineage has too.
func (j *Judge) hasASnapshotWithTwoSources() bool {
	for _, l := range j.lineages {
		for _, s := range l.steps {
			if s.Moment == nil || !isRestore(s.Moment) || s.Prev == nil || s.Record.Extra.From.Pos > 0 {
				continue
			}
			cut := j.whole.cut(s.Moment)
			for _, moments := range j.room.Moments {
				if slices.ContainsFunc(moments, func(m *sim.Moment) bool { return m.Record != nil && !l.passes(m) && j.whole.cut(m).equal(cut) }) {
					return true
				}
			}
		}
	}
	return false
}

// checkAgainstTheRoom judges a page that may rightly rest on records off its real lineages.
// What it names must still be real, and on the replica that did it, and its two states may not end unequal with nothing that lasts.
func (j *Judge) checkAgainstTheRoom(report *verdict.Report, view View) *Mistake {
	page, room := j.hear(report, view), j.whole.hear(report, view)
	room.ofAPage = true
	m := worst(page.checkForm(), room.checkLead(), room.checkSuspect())
	if report.Outcome == verdict.Refused {
		return worst(m, page.checkRefusal())
	}
	for _, c := range []*verdict.Culprit{report.Culprit, report.Lasting} {
		if c != nil {
			_, unreal := room.recognize(c)
			m = worst(m, unreal)
		}
	}
	return worst(m, page.checkEnds())
}
