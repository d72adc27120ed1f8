package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// findKept returns what the nodes keep of the incident that a question names, or nil.
// The records come first: v and err are the answer that they gave.
func (s *Server) findKept(ctx context.Context, q ask.Question, v *render.Verdict, err error) *sweep.Finding {
	if s.Annals == nil || q.Incident.IsZero() {
		return nil
	}
	isNarrowed := len(q.Replicas) > 0 || !q.Since.IsZero() || !q.Until.IsZero()
	if isNarrowed || !mayHaveExpired(q.Incident, v, err) {
		return nil
	}
	kept, err := s.Annals.Find(ctx, q.Room, q.Incident)
	if err != nil && v != nil && v.Report != nil { // the records' answer stands
		v.Notes = append(v.Notes, "The nodes may keep this incident, and can't be asked: "+err.Error())
	}
	return kept
}

// mayHaveExpired reports whether an answer lacks an incident, in a room that has lost records to retention.
func mayHaveExpired(name verdict.IncidentName, v *render.Verdict, err error) bool {
	switch {
	case err != nil:
		return errors.Is(err, source.ErrNoRoom)
	case v.Incident != nil:
		// Another split of the same event may have outlasted the one that the tag names.
		return len(v.Begins) > 0 && name.Tag != "" && name.Tag != verdict.IncidentTag(v.Incident.Replica, v.Incident.Time)
	case v.Outcome == verdict.Refused:
		return v.Reason != source.Erased && v.Reason != source.Unavailable && !name.Fits(v.Lead)
	}
	return len(v.Begins) > 0
}

// recall answers from what the nodes keep. It replays nothing, since the reducer may have changed in the months between.
func (s *Server) recall(ctx context.Context, q ask.Question, kept *sweep.Finding) (answer, error) {
	if !kept.Kept.HasCase() {
		const detail = "The records that remain don't prove this incident, and its case isn't kept."
		return keptFacts{Room: q.Room, Outcome: verdict.Refused, Reason: source.Expired, Detail: detail, Incident: kept}, nil
	}
	content, err := s.Annals.Case(ctx, kept.Kept)
	if err != nil {
		return nil, err
	}
	v := &render.Verdict{Asked: q.Incident}
	err = casefile.Decode(ctx, content, func(c *casefile.Case) (err error) {
		v.Report, v.Case, err = c.Recall(ctx, kv.Reducer{})
		return err
	})
	if err != nil {
		return nil, err
	}
	v.Incident = v.Culprit
	if v.Culprit != nil {
		v.Culprit.Healed, v.Culprit.Unfollowed = kept.Healed, kept.Healed == verdict.HealingUnknown
	}
	v.Notes = append(v.Notes, fmt.Sprintf("This report is from the case that the nodes keep until %s UTC.", kept.Kept.CaseUntil.UTC().Format(time.DateTime)))
	if s.MaskValues {
		maskVerdict(v)
	}
	return report{Verdict: v, question: q, isKept: true}, nil
}

// keptFacts is the refusal for an incident that has outlived its records with no case.
type keptFacts struct {
	Room     string          `json:"room"`
	Outcome  verdict.Outcome `json:"outcome"`
	Reason   source.Reason   `json:"reason"`
	Detail   string          `json:"detail"`
	Incident *sweep.Finding  `json:"kept_incident"`
}

func (k keptFacts) page(*http.Request) (view, error) {
	page := struct {
		*sweep.Finding
		Over   roomName
		Detail string
	}{k.Incident, roomName{k.Room}, k.Detail}
	return view{Template: "kept", Title: "A past incident", Data: page}, nil
}
