package serve

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/format/source"
)

// questionForm is a question as it was typed, which may be wrong.
type questionForm struct {
	Room, Around, Since, Until string
	Hashes                     [2]string
}

func formOf(params url.Values) *questionForm {
	form := &questionForm{Room: params.Get("room"), Around: params.Get("around"), Since: params.Get("since"), Until: params.Get("until")}
	copy(form.Hashes[:], params["hash"])
	return form
}

func (f *questionForm) page(*http.Request) (view, error) {
	return view{Template: "ask", Title: "Ask about a room", Data: f}, nil
}

// trimmed returns parameters without the white space that a paste leaves around them.
func trimmed(params url.Values) url.Values {
	bare := url.Values{}
	for name, values := range params {
		for _, value := range values {
			bare.Add(name, strings.TrimSpace(value))
		}
	}
	return bare
}

// respellTimes turns each time that is given as the pages print it into RFC 3339, and reports whether there was any.
func respellTimes(params url.Values) (found bool) {
	for _, name := range []string{"since", "until", "around", "as-of", "at"} {
		for i, text := range params[name] {
			if t, err := time.Parse(time.DateTime, strings.TrimSuffix(strings.TrimSpace(text), " UTC")); err == nil {
				params[name][i], found = t.Format(time.RFC3339Nano), true
			}
		}
	}
	return found
}

// withoutEmpty leaves out the fields that a form sends though nothing was typed in them.
func withoutEmpty(params url.Values) url.Values {
	filled := url.Values{}
	for name, values := range params {
		for _, value := range values {
			if value != "" {
				filled.Add(name, value)
			}
		}
	}
	return filled
}

// mayExist reports whether a room isn't known to be absent.
func (s *Server) mayExist(ctx context.Context, room string) bool {
	err := s.Ask(ctx, room, func(ctx context.Context, asker *ask.Asker) error {
		_, err := asker.Source.Head(ctx, room)
		return err
	})
	return !errors.Is(err, source.ErrNoRoom)
}

// askForm shows the form, and sends one that is filled in to its answer's address.
func (s *Server) askForm(w http.ResponseWriter, r *http.Request) {
	filled := withoutEmpty(trimmed(r.URL.Query()))
	if typed := r.URL.Query().Get("room"); typed != filled.Get("room") && s.mayExist(r.Context(), typed) { // a name may end in a space
		filled.Set("room", typed)
	}
	if !filled.Has("room") {
		s.write(w, r, http.StatusOK, formOf(filled))
		return
	}
	q, err := ask.ParseQuestion(filled)
	if err != nil {
		s.fail(w, r, err)
		return
	}
	redirect(w, q.Call().Address())
}
