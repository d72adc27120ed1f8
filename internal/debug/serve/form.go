package serve

import (
	"net/http"
	"net/url"
	"strings"

	"example.com/splitpoint/internal/debug/ask"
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

// askForm shows the form, and sends one that is filled in to its answer's address.
func (s *Server) askForm(w http.ResponseWriter, r *http.Request) {
	filled := url.Values{}
	for name, values := range r.URL.Query() {
		for _, value := range values {
			if name != "room" { // whose name may end in a space
				value = strings.TrimSpace(value)
			}
			if value != "" {
				filled.Add(name, value)
			}
		}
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
