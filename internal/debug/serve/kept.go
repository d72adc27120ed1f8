package serve

import (
	"context"
	"net/http"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/format/source"
)

// recall answers from what the nodes keep.
func (s *Server) recall(ctx context.Context, q ask.Question, kept *sweep.Finding) (answer, error) {
	if !kept.Kept.HasCase() {
		const detail = "The records that remain don't prove this incident, and its case isn't kept."
		return keptFacts{Room: q.Room, Outcome: report.Refused, Reason: source.Expired, Detail: detail, Incident: kept}, nil
	}
	v, err := s.Annals.Recall(ctx, q.Incident, kept)
	if err != nil {
		return nil, err
	}
	return bisected{Verdict: v, question: q, isKept: true}, nil
}

// linksToKept leads from a room that has lost records to its newest incidents that the nodes keep.
func (s *Server) linksToKept(ctx context.Context, q ask.Question) (links []render.Step) {
	const most = 5
	kept, _ := s.Annals.Proved(ctx, q.Room) // the report stands without them
	for _, f := range kept[max(len(kept)-most, 0):] {
		if f.Name() != q.Incident {
			links = append(links, render.Step{Why: "the kept incident of " + f.Began().UTC().Format(time.DateTime), Address: f.Call().Address()})
		}
	}
	return links
}

// keptFacts is the refusal for an incident that has outlived its records with no case.
type keptFacts struct {
	Room     string         `json:"room"`
	Outcome  report.Outcome `json:"outcome"`
	Reason   source.Reason  `json:"reason"`
	Detail   string         `json:"detail"`
	Incident *sweep.Finding `json:"kept_incident"`
}

func (k keptFacts) page(*http.Request) (view, error) {
	page := struct {
		*sweep.Finding
		Over   roomName
		Detail string
	}{k.Incident, roomName{k.Room}, k.Detail}
	return view{Template: "kept", Title: "A past incident", Data: page}, nil
}
