package sweep

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestWebhook(t *testing.T) {
	posted := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/small" {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		} else if r.URL.Path != "/ok" {
			http.Redirect(w, r, "/ok", http.StatusFound)
			return
		}
		posted <- string(Must(io.ReadAll(r.Body)))
	}))
	post := func(path string) error {
		return Must(Webhook([]string{server.URL + path}, nil, Forms["split"])).Receivers[0](t.Context(), []Finding{{
			Room: `"r"`, Incident: Incident{Kind: "misapplied", ID: "a:4", Replica: "b"}, Keys: []string{"k"}, Found: time.Unix(0, 0), Cause: Cause{Payload: "{op:add}"},
		}})
	}
	if err := post("/ok"); err != nil {
		t.Fatal(err)
	}
	Equal(t, "body", <-posted, `{"format":1,"room":"\"r\"","kind":"misapplied","id":"a:4","replica":"b","keys":["k"],"found":"1970-01-01T00:00:00Z","healed":false}`)
	if post("/moved") == nil {
		t.Error("a redirect passed for delivery")
	}
	Equal(t, "too large", errors.Is(post("/small"), errTooLarge), true)
	server.Close()
	if err := post("/secret"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("got %v", err)
	}
	if _, err := Webhook([]string{"example"}, nil, Forms["split"]); err == nil {
		t.Error("took a word for a URL")
	}
}

func TestATemplateKeepsNamesInTheirStrings(t *testing.T) {
	form := Must(Template([]byte(`{"id":12345678901234567890,"blocks":[{"text":"{{.Splits}} from {{.Room}}"}]}`)))
	body := Must(json.Marshal(Must(form.body([]Finding{{Room: `","x":"{{.Kind}}`}}, Pointers{}))))
	Equal(t, "body", string(body), `{"blocks":[{"text":"1 from \",\"x\":\"{{.Kind}}"}],"id":12345678901234567890}`)
	for _, bad := range []string{`{"a":{{.Splits}}}`, `["{{.Nope}}"]`, `{"a":"{{"}`, ``} {
		if _, err := Template([]byte(bad)); err == nil {
			t.Errorf("took %s", bad)
		}
	}
}

func TestAMistakeInAnyBranchOfATemplateShowsAtTheStart(t *testing.T) {
	for _, text := range []string{
		`{{if .Build}}{{.X}}{{end}}`, `{{if gt .Splits 5000}}{{.X}}{{end}}`, `{{if .Summary}}{{else if eq .Kind \"drift\"}}{{else}}{{.X}}{{end}}`,
		`{{range .Findings}}{{range .Keys}}{{$.X}}{{end}}{{end}}`, `{{range .Servers}}{{else}}{{.X}}{{end}}`, `{{with .Build}}{{$.X}}{{end}}`,
		`{{with $s := .Summary}}{{else}}{{$s}}{{.X}}{{end}}`, `{{if or .Summary .X}}{{end}}`, `{{if and (eq .Kind \"drift\") .X}}{{end}}`,
		`{{range .Findings}}{{if .Healed}}{{continue}}{{end}}{{if .ID}}{{.X}}{{end}}{{end}}`, `{{define \"d\"}}{{if .Build}}{{.X}}{{end}}{{end}}{{template \"d\" .}}`,
		`{{if gt (len .Servers) 1}}{{(index .Servers 1).X}}{{end}}`,
	} {
		for field, sound := range map[string]bool{".Room": true, ".Rooom": false} {
			if _, err := Template([]byte(`"` + strings.ReplaceAll(text, ".X", field) + `"`)); (err == nil) != sound {
				t.Errorf("%s with %s: %v", text, field, err)
			}
		}
	}
}

func TestATemplateThatFailsOnOneIncidentStillPostsIt(t *testing.T) {
	form := Must(Template([]byte(`{"to":"on-call","text":"{{if .Build}}{{slice .Build 0 7}}{{end}}"}`)))
	body := Must(form.body([]Finding{{Room: "r", Incident: Incident{Kind: "order"}, Cause: Cause{Build: "v2"}}}, Pointers{})).(map[string]any)
	if text := body["text"].(string); body["to"] != "on-call" || !strings.Contains(text, "splitpoint bisect r") {
		t.Errorf("got %v", body)
	}
}

func TestARefusalThatMayBeForItsSizeHalvesAPost(t *testing.T) {
	for code, halves := range map[int]bool{400: true, 403: true, 413: true, 422: true, 401: false, 429: false, 503: false} {
		Equal(t, http.StatusText(code), errors.Is(failureOf(&http.Response{StatusCode: code}), errTooLarge), halves)
	}
}

// lossyConn drops all that is written once it is dead.
type lossyConn struct {
	net.Conn
	dead atomic.Bool
}

func (c *lossyConn) Write(p []byte) (int, error) {
	if c.dead.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestARetryLeavesADeadHTTP2Connection(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var newest atomic.Pointer[lossyConn]
	transport := server.Client().Transport.(*http.Transport).Clone()
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		newest.Store(&lossyConn{Conn: Must(new(net.Dialer).DialContext(ctx, network, addr))})
		return newest.Load(), nil
	}
	s := New(Options{Delivery: Delivery{Receivers: []Receiver{newHook(transport, Must(url.Parse(server.URL)), nil, Forms["split"]).receive}}})
	post := func() bool { return s.postTo(t.Context(), 0, make([]Finding, 1)) == nil }
	Equal(t, "the first is taken", post(), true)
	newest.Load().dead.Store(true)
	Equal(t, "the next is taken within three tries", slices.Contains([]bool{post(), post(), post()}, true), true)
}
