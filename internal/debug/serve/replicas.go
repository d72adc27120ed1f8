package serve

import (
	"context"
	"fmt"
	"net/http"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
)

// savedLogs is the answer of replicas.
type savedLogs struct {
	roomName
	Replicas []render.ReplicaRow `json:"replicas"`
}

func (s *Server) replicas(r *http.Request) (answer, error) {
	if err := ask.CheckParams(r.URL.Query(), []string{"room"}); err != nil {
		return nil, err
	}
	found := savedLogs{roomName: roomName{r.URL.Query().Get("room")}}
	err := s.Ask(r.Context(), found.Room, func(ctx context.Context, asker *ask.Asker) error {
		head, err := asker.Source.Head(ctx, found.Room)
		if err != nil {
			return fmt.Errorf("room %q: %w", found.Room, err)
		}
		found.Replicas = render.ReplicaRows(head)
		return nil
	})
	return found, err
}

func (found savedLogs) page(*http.Request) (view, error) {
	return view{Template: "replicas", Title: "Replicas of room " + render.Name(found.Room), Data: found}, nil
}
