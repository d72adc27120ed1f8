package serve

import (
	"context"
	"net/http"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// recall answers from what the nodes keep.
func (s *Server) recall(ctx context.Context, q ask.Question, kept *sweep.Finding) (answer, error) {
	if !kept.Kept.HasCase() {
		const detail = "The records that remain don't prove this incident, and its case isn't kept."
		return keptFacts{Room: q.Room, Outcome: verdict.Refused, Reason: source.Expired, Detail: detail, Incident: kept}, nil
	}
	v, err := s.Annals.Recall(ctx, q.Incident, kept)
	if err != nil {
		return nil, err
	}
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
