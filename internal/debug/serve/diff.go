package serve

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/render"
)

// differences is diff's answer.
type differences struct {
	roomName
	Replicas []string     `json:"replicas"`
	At       []string     `json:"at,omitempty"` // the bounds of the cut, unless it is the present
	Events   uint64       `json:"events"`       // in the cut
	Keys     []difference `json:"keys"`
	// Incomplete says why more keys may differ than those that are listed.
	Incomplete string   `json:"incomplete,omitempty"`
	Notes      []string `json:"notes,omitempty"`
}

type difference struct {
	Key    string                     `json:"key"`
	Values map[string]json.RawMessage `json:"values"` // by replica
	Paths  []string                   `json:"paths"`
}

func parseCut(params url.Values) (ask.Cut, error) {
	cut := ask.Cut{Room: params.Get("room"), Replicas: params["replica"]}
	if len(cut.Replicas) != 2 || cut.Replicas[0] == cut.Replicas[1] {
		return cut, ask.WrongCallf("name two different replicas")
	}
	for _, text := range params["at"] {
		bound, err := ask.ParseBound(text)
		if err != nil {
			return cut, ask.WrongCallf("at %q: %w", text, err)
		}
		cut.At = append(cut.At, bound)
	}
	return cut, ask.CheckParams(params, []string{"room"}, "replica", "at", "key")
}

func (s *Server) diff(r *http.Request) (answer, error) {
	cut, err := parseCut(r.URL.Query())
	if err != nil {
		return nil, err
	}
	query := inspect.StateQuery{Keys: r.URL.Query()["key"]}
	found := differences{roomName: roomName{cut.Room}, Replicas: cut.Replicas, At: r.URL.Query()["at"], Keys: []difference{}}
	var keys []inspect.Difference
	var points []*inspect.Point
	err = s.Ask(r.Context(), cut.Room, func(ctx context.Context, asker *ask.Asker) (err error) {
		keys, points, err = ask.ReadAt(ctx, asker, cut, func(points []*inspect.Point) ([]inspect.Difference, error) {
			return inspect.Diff(points[0], points[1], query)
		})
		if len(keys) > 0 && inspect.IsRefusal(err) {
			found.Incomplete, err = err.Error(), nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	found.Events, found.Notes = points[0].Events, slices.Concat(points[0].Notes, points[1].Notes)
	if len(keys) == 0 {
		found.Notes = append(found.Notes, render.SameKeys(points[0], points[1], query))
	}
	for _, key := range keys {
		values := map[string]json.RawMessage{cut.Replicas[0]: key.Values[0], cut.Replicas[1]: key.Values[1]}
		found.Keys = append(found.Keys, difference{key.Key, values, jsondiff.AlignedPaths(key.Key, key.Contents[0], key.Contents[1])})
	}
	return found, nil
}

type diffPage struct {
	differences
	Cut      string
	Present  string // the address of the same question with no bounds
	Rows     []diffRow
	MoreKeys int
}

type diffRow struct {
	difference
	First, Second render.Excerpt
}

func (found differences) page(r *http.Request) (view, error) {
	unbounded := r.URL.Query()
	unbounded.Del("at")
	page := diffPage{differences: found, Present: "diff?" + unbounded.Encode(), Cut: render.Count(found.Events, "event"), MoreKeys: max(len(found.Keys)-mostKeys, 0)}
	for _, key := range found.Keys[:len(found.Keys)-page.MoreKeys] {
		first, second := render.Contrast(key.Values[found.Replicas[0]], key.Values[found.Replicas[1]], valueWidth)
		page.Rows = append(page.Rows, diffRow{key, first, second})
	}
	return view{Template: "diff", Title: "Differing keys in room " + render.Name(found.Room), Data: page}, nil
}
