package sweep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// Outlived returns what the nodes keep of the incident that a question names, or nil, as it does for nil Annals.
// The records come first: v and err are the answer that they gave.
func (a *Annals) Outlived(ctx context.Context, q ask.Question, v *render.Verdict, err error) *Finding {
	if a == nil || q.Incident.IsZero() {
		return nil
	}
	isNarrowed := len(q.Replicas) > 0 || !q.Since.IsZero() || !q.Until.IsZero()
	if isNarrowed || !mayHaveExpired(q.Incident, v, err) {
		return nil
	}
	isRefusedOtherwise := err == nil && v.Outcome == report.Refused && v.Reason != source.Expired
	kept, err := a.Find(ctx, q.Room, q.Incident)
	if err != nil && v != nil && v.Report != nil { // the records' answer stands
		v.Notes = append(v.Notes, "The nodes may keep this incident, and can't be asked: "+err.Error())
	}
	// While its records are within retention, a reader needs to know what the refusal says is missing.
	if kept != nil && isRefusedOtherwise && kept.isRetained(a.nodes.Map()) {
		return nil
	}
	return kept
}

// mayHaveExpired reports whether an answer lacks an incident, in a room that may have lost records to retention.
func mayHaveExpired(name verdict.IncidentName, v *render.Verdict, err error) bool {
	switch {
	case err != nil:
		return errors.Is(err, source.ErrNoRoom)
	case v.Incident != nil:
		// Another split of the same event may have outlasted the one that the tag names.
		return len(v.Begins) > 0 && name.Tag != "" && name.Tag != verdict.IncidentTag(v.Incident.Replica, v.Incident.Time)
	case v.Outcome == report.Refused:
		return v.Reason != source.Erased && v.Reason != source.Unavailable && !name.Fits(v.Lead)
	}
	return len(v.Begins) > 0
}

// Recall gives the report of an incident whose case is kept. It replays nothing, since the reducer may have changed in the months between.
func (a *Annals) Recall(ctx context.Context, name verdict.IncidentName, kept *Finding) (*render.Verdict, error) {
	content, err := a.Case(ctx, kept.Kept)
	if err != nil {
		return nil, err
	}
	v := &render.Verdict{Asked: name}
	err = casefile.Decode(ctx, content, func(c *casefile.Case) (err error) {
		c.HideCommand()
		v.Report, v.Case, err = c.Recall(ctx, kv.Reducer{})
		return err
	})
	if err != nil {
		return nil, err
	}
	bringUpToDate(v.Report, kept)
	v.Notes = append(v.Notes, fmt.Sprintf("This report is from the case that the nodes keep until %s UTC.", kept.Kept.CaseUntil.UTC().Format(time.DateTime)))
	return v, nil
}

// Proved returns the incidents that the nodes keep of a room and that weren't withdrawn, oldest first.
func (a *Annals) Proved(ctx context.Context, room string) ([]Finding, error) {
	kept, err := a.InRoom(ctx, room)
	slices.SortFunc(kept, func(x, y Finding) int { return x.Began().Compare(y.Began()) })
	return slices.DeleteFunc(kept, func(f Finding) bool { return f.withdrawn }), err
}

// NoteExport has the nodes log that a case leaves as a file.
func (a *Annals) NoteExport(ctx context.Context, room string) { a.nodes.NoteExport(ctx, room) }

// bringUpToDate takes from a case's report what was true only when it was written. The facts follow its incident alone.
func bringUpToDate(r *report.Report, kept *Finding) {
	if r.Incident = r.Culprit; r.Culprit != nil {
		r.Culprit.Healed, r.Culprit.Unfollowed = kept.Healed, kept.Healed == report.HealingUnknown
	}
	if r.Lasting != nil {
		r.Lasting.Healed, r.Lasting.Unfollowed = report.HealingUnknown, true
	}
}
