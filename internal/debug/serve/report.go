package serve

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// bisected is bisect's answer.
type bisected struct {
	*render.Verdict
	question ask.Question
	isKept   bool // it is from a case on the nodes
	links    []render.Step
}

func (s *Server) bisect(r *http.Request) (answer, error) {
	q, err := ask.ParseQuestion(r.URL.Query())
	if err != nil {
		return nil, err
	}
	found := bisected{question: q}
	err = s.Ask(r.Context(), q.Room, func(ctx context.Context, asker *ask.Asker) (err error) {
		asker.ForPage, asker.ForOthers = !wantsJSON(r), true
		found.Verdict, err = asker.Bisect(ctx, q)
		if err != nil || !asker.ForPage {
			return err
		}
		if err := asker.AddScene(ctx, found.Verdict); err != nil { // the verdict stands without it
			found.Notes = append(found.Notes, err.Error())
		}
		return nil
	})
	if kept := s.Annals.Outlived(r.Context(), q, found.Verdict, err); kept != nil {
		return s.recall(r.Context(), q, kept)
	}
	if err != nil {
		return nil, err
	}
	s.Annals.NameSuspect(r.Context(), found.Verdict)
	if pinned := found.pinned(); !wantsJSON(r) && !pinned.AsOf.Equal(q.AsOf) {
		return elsewhere(pinned.Call().Address()), nil
	}
	if s.Annals != nil && (found.Reason == source.Expired || len(found.Begins) > 0) {
		found.links = append(found.links, s.linksToKept(r.Context(), q)...)
	}
	return found, nil
}

// elsewhere is an answer that has another address.
type elsewhere string

// pinned returns the question as of its hashes' newest places, since they may recur. Positions wouldn't do, which a late run moves.
func (found bisected) pinned() ask.Question {
	q := found.question
	if found.Alert != nil && found.Outcome != report.Refused && q.AsOf.IsZero() {
		q.AsOf = found.Alert.Newest
	}
	return q
}

// stepPages are the suggested commands that have a page.
var stepPages = []string{"bisect", "show", "diff", "replicas"}

func (found bisected) page(*http.Request) (view, error) {
	v := *found.Verdict
	v.Next = nil
	var links []render.Step
	for _, step := range found.Next {
		if verb, _, _ := strings.Cut(step.Address, "?"); slices.Contains(stepPages, verb) {
			links = append(links, step)
		} else {
			v.Next = append(v.Next, step)
		}
	}
	asJSON := render.Step{Why: "JSON", Address: "." + apiRoot + found.question.Call().Address()}
	sourceIsCase := v.Case != nil && !found.isKept
	if v.HasCase() && !sourceIsCase && !v.Masked {
		call := found.question.CaseCall(verdict.IncidentNameOf(splitOfCase(&v)))
		links = append(links, render.Step{Why: "download the case", Address: call.Address()})
	}
	title, body, err := v.Fragment(slices.Concat(links, found.links, []render.Step{asJSON}))
	return view{Template: "report", Title: title, Data: body}, err
}
