package serve

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// failure is why a request has no answer.
type failure struct {
	Status int    `json:"-"`
	Title  string `json:"-"`
	Text   string `json:"error"`
	Advice string `json:"advice,omitempty"`
}

func (f *failure) Error() string { return f.Text }

const (
	signInTitle = "Sign in"
	tokenAdvice = "Whoever runs splitpoint serve has it. A program sends it as Authorization: Bearer TOKEN."
)

var (
	errNoToken     = &failure{http.StatusUnauthorized, signInTitle, "this server needs its token", tokenAdvice}
	errWrongToken  = &failure{http.StatusUnauthorized, signInTitle, "that is not this server's token", tokenAdvice}
	errPastProxy   = &failure{http.StatusForbidden, "Not this way", "without TLS, only the proxy may connect from another machine", "Use the proxy's address."}
	errOtherHost   = &failure{http.StatusForbidden, "Not by this name", "this server isn't known by that host name", "Whoever runs splitpoint serve can name it with --public-url."}
	errMaskedCase  = &failure{http.StatusForbidden, "No case here", "a case holds values, which this server masks", "Someone with a reader's credential can write it with splitpoint bisect --case."}
	errCaseNotKept = &failure{http.StatusConflict, "No case here", "the records that remain don't prove this incident, and its case isn't kept", "With splitpoint admin set --keep-cases TIME the nodes keep those of new incidents."}
	errCaseMovedOn = &failure{http.StatusConflict, "No case here", "the records no longer prove the split that the page showed", "Ask the question again."}
	errNoPage      = &failure{http.StatusNotFound, "Not found", "there is no such page", ""}
	errNotListed   = &failure{http.StatusServiceUnavailable, "Still reading", "the list of incidents isn't ready", "Come back in a while. A question about one room can be asked now."}
	errBusy        = &failure{http.StatusServiceUnavailable, "Busy", "too many questions are under way", "Ask again in a few seconds."}
)

func tooSlow(timeout time.Duration) error {
	return &failure{
		http.StatusGatewayTimeout, "Out of time", fmt.Sprintf("there was no answer within the --timeout of %v", timeout),
		"Ask about a shorter range, or again once the sweeper has caught up. The command line has no such limit.",
	}
}

// explain puts an error into words for a reader. What a reducer said may quote values, so masking leaves it out.
func (s *Server) explain(err error) *failure {
	if known, is := errors.AsType[*failure](err); is {
		return known
	}
	text := private.Reveal(err)
	if s.MaskValues {
		text = err.Error()
	}
	switch {
	case errors.As(err, new(ask.WrongCall)):
		return &failure{http.StatusBadRequest, "That can't be asked", text, ""}
	case errors.Is(err, source.ErrErased):
		return &failure{http.StatusGone, "Erased", text, ""}
	case errors.Is(err, wire.ErrDenied):
		s.Log.Warn("the nodes denied a request", "error", err)
		return &failure{http.StatusForbidden, "Not allowed", text, "The credential is that of splitpoint serve. Ask whoever runs it."}
	case errors.Is(err, source.ErrUnavailable):
		return &failure{http.StatusServiceUnavailable, "The nodes can't be reached", text, "Ask again when they are back: splitpoint status says which are down."}
	case inspect.IsRefusal(err):
		return &failure{http.StatusConflict, "Refused: history is missing", text, "The room's report says which ranges can be asked about."}
	case errors.Is(err, source.ErrNoRoom) || errors.Is(err, timeline.ErrNoReplica) || errors.Is(err, inspect.ErrNoEvent):
		return &failure{http.StatusNotFound, "Not captured", text, "Check the name, which must be exact."}
	case errors.Is(err, context.Canceled):
		return &failure{http.StatusServiceUnavailable, "Interrupted", "the server is stopping", "Ask again in a few seconds."}
	case errors.As(err, new(*private.Error)) || errors.As(err, new(*fs.PathError)):
		s.Log.Warn("a request failed", "error", err)
		return &failure{http.StatusInternalServerError, "The server failed", text, "Tell whoever runs splitpoint serve: its reducer, source or credential needs mending."}
	}
	return &failure{http.StatusUnprocessableEntity, "No answer", text, ""}
}

func (s *Server) fail(w http.ResponseWriter, r *http.Request, err error) {
	f := s.explain(err)
	switch f.Status {
	case http.StatusNotFound:
		if room := r.URL.Query().Get("room"); room != strings.TrimSpace(room) {
			f = &failure{f.Status, f.Title, f.Text, "The room's name was given with white space around it, which counts."}
		}
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "5")
	}
	s.write(w, r, f.Status, f)
}

type failurePage struct {
	*failure
	SignIn  bool
	Form    *questionForm // the question, to mend and ask again
	Filters *filterForm
}

func (f *failure) page(r *http.Request) (view, error) {
	page := failurePage{failure: f, SignIn: f.Status == http.StatusUnauthorized}
	keptOut := page.SignIn || f == errOtherHost || f == errPastProxy
	if !keptOut && (r.URL.Path == "/bisect" || r.URL.Path == "/ask") {
		page.Form = formOf(r.URL.Query())
	}
	if !keptOut && r.URL.Path == "/" {
		page.Filters = incidentList{params: r.URL.Query()}.form()
	}
	return view{Template: "failure", Title: f.Title, Data: page, Bare: keptOut}, nil
}
