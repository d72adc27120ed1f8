package sweep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// A split is listed only if `bisect` could name it. One that follows another must also rest on no guess,
// since it may be just that one again: a snapshot with no `from` may carry its damage, and a log with no
// opening restore may have begun with it. Such a split, or a later `misapplied` that only the reducer shows,
// is at most a suspect, until it lasts and all before it have healed.
//
// A room gets one such post while it goes on differing, and no second if the suspect is proved. There is none
// if a split that lasts is listed. Nor is there one for a hole under 10 seconds old in a log whose later
// records may be missing, since its parent may only be late, or for an event that changed nothing where it
// was applied.

// suspected is a suspect's kind in a post, and in its row.
const suspected report.Kind = "suspect"

// Suspicion is what a finding would be if it were proved, and why it isn't.
type Suspicion struct {
	Kind    report.Kind   `json:"kind"`
	Replica string        `json:"replica,omitempty"`
	Reason  source.Reason `json:"reason"`
}

// suspectOf gives the Incident that the culprit would have, so that the ledger has one entry for both.
func suspectOf(room string, s *verdict.Suspect) Finding {
	f := findingOf(room, s.Split)
	f.Suspect = &Suspicion{f.Kind, f.Replica, s.Reason}
	f.Cause = Cause{Group: fmt.Sprintf("%012x", xxh3.HashString(f.Group+string(s.Reason))>>16), Builds: f.Builds, Payload: f.Payload, Paths: f.Paths}
	return f
}

// asPosted takes a suspect's blame out of the fields that name a culprit, since a receiver may read only those.
func (f Finding) asPosted() Finding {
	if f.Suspect != nil {
		f.Kind, f.Replica = suspected, ""
	}
	return f
}

// caveat follows the kind in a summary.
func (s *Suspicion) caveat() string {
	if s == nil {
		return ""
	}
	return render.Line(fmt.Sprintf(" (not proved, perhaps %s; reason: %s)", s.Kind, s.Reason))
}

// suspects gives the rows of a room's present suspect, and of each earlier one whose alert still fires.
func (l *ledger) suspects(present []Finding) (rows []Finding) {
	for _, f := range present {
		rows = append(rows, f.asPosted())
	}
	for _, e := range l.entries {
		fires := e.Alert != nil && e.Alert.endsAt().After(time.Now())
		if !fires || !e.Suspected || slices.ContainsFunc(rows, func(row Finding) bool { return row.Name() == e.Alert.Name() }) {
			continue
		}
		row := *e.Alert.withoutContent() // no listing says that its records are still there
		row.Healed, row.FiresUntil = report.HealingUnknown, time.Time{}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b Finding) int {
		return cmp.Or(a.Found.Compare(b.Found), cmp.Compare(a.Shown, b.Shown), cmp.Compare(a.ID, b.ID))
	})
	return rows
}

// WithSuspects returns a summary that has the suspects among its splits and groups, as a person reads it.
func (summary Summary) WithSuspects(newestFirst bool) Summary {
	if len(summary.Suspects) == 0 {
		return summary
	}
	summary.Splits, summary.Suspects = slices.Concat(summary.Splits, summary.Suspects), nil
	if summary.Groups = groupsOf(summary.Splits); newestFirst {
		slices.SortStableFunc(summary.Splits, byFinding)
	}
	return summary
}

// NameSuspect gives a verdict the sweepers' suspect, if that is the incident which was asked for and no other part
// of the verdict. A sweeper compares what a verdict has no cause to, such as the records behind an expected split.
func (a *Annals) NameSuspect(ctx context.Context, v *render.Verdict) {
	if a == nil || v.Outcome == report.Agree || v.Suspect != nil || !v.LacksAsked() {
		return
	}
	listed, err := Survey(ctx, a.nodes.Wire(), v.Room)
	if err != nil { // the records' answer stands
		v.Notes = append(v.Notes, "The sweepers may suspect this incident, and can't be asked: "+err.Error())
	}
	listed.nameSuspect(v)
}

func (summary Summary) nameSuspect(v *render.Verdict) {
	for i := range summary.Suspects {
		if suspect := summary.Suspects[i].asCulprit(); v.Asked.Fits(suspect) {
			v.Suspect, v.SuspectIsListed = suspect, true
		}
	}
}

// asCulprit is what a row says of a suspect.
func (f *Finding) asCulprit() *report.Culprit {
	c := &report.Culprit{Kind: f.Suspect.Kind, Replica: f.Suspect.Replica, Keys: f.Keys, Time: time.Unix(0, f.Shown).UTC(), Healed: report.HealingUnknown}
	if f.Shown == 0 {
		c.Time = time.Time{}
	}
	if c.ID = new(f.Name().Event); f.ID == "" {
		c.ID, c.Between = nil, &[2]history.Pos{0, f.Pos}
	}
	return c
}
