package serve

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// splitOfCase is the one that a verdict's case leads with.
func splitOfCase(v *render.Verdict) *report.Culprit { return cmp.Or(v.Leading(), v.Lead) }

// download is an answer that is a file.
type download struct {
	name    string
	content []byte
}

var unfitForFileName = regexp.MustCompile(`[^A-Za-z0-9]+`)

// caseFile gives the case of the split that a page showed, or none. Later records may have changed the answer to its question.
func (s *Server) caseFile(r *http.Request) (answer, error) {
	if s.MaskValues {
		return nil, errMaskedCase
	}
	params := r.URL.Query()
	var of verdict.IncidentName
	if err := ask.ParseParam(params, "of", verdict.ParseIncidentName, &of); err != nil {
		return nil, err
	}
	params.Del("of")
	q, err := ask.ParseQuestion(params)
	if err != nil {
		return nil, err
	}
	hasMovedOn := func(v *render.Verdict) bool { return !of.IsZero() && (!v.HasCase() || !of.Is(splitOfCase(v))) }
	var v *render.Verdict
	var content []byte
	err = s.Ask(r.Context(), q.Room, func(ctx context.Context, asker *ask.Asker) (err error) {
		if v, err = asker.Bisect(ctx, q); err == nil && hasMovedOn(v) && q.Incident.IsZero() {
			q = ask.Question{Room: q.Room, Replicas: q.Replicas, Since: q.Since, Incident: of}
			v, err = asker.Bisect(ctx, q)
		}
		switch {
		case err != nil || !v.HasCase() || hasMovedOn(v):
		case v.Case != nil:
			err = ask.WrongCallf("the source is a case already")
		default:
			content, err = casefile.Encode(ctx, asker.Source, v.ForCase(), asker.Reducer)
		}
		return err
	})
	kept := s.Annals.Outlived(r.Context(), q, v, err)
	switch {
	case kept != nil && kept.Kept.HasCase():
		content, err = s.Annals.Case(r.Context(), kept.Kept)
	case kept != nil:
		err = errCaseNotKept
	case err == nil && v.Reason == source.Erased:
		err = source.ErrErased
	case err == nil && v.Reason == source.Unavailable && content == nil:
		err = source.ErrUnavailable
	case err == nil && v.Outcome == report.Refused && content == nil:
		err = &failure{http.StatusConflict, "No case now", "the question is refused: " + v.Detail, "Ask it again to see what is missing."}
	case err == nil && hasMovedOn(v):
		err = errCaseMovedOn
	case err == nil && content == nil:
		err = ask.ErrNoCulprit
	}
	if err == nil && s.Annals != nil {
		s.Annals.NoteExport(r.Context(), q.Room)
	}
	stem := strings.Trim(unfitForFileName.ReplaceAllString(q.Room, "-"), "-")
	return download{fmt.Sprintf("%.100s.case", cmp.Or(stem, "room")), content}, err
}
