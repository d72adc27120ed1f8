package serve

import (
	"bytes"
	"embed"
	"errors"
	"html/template"
	"mime"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/debug/render"
)

const apiRoot = "/api/v1/"

// An answer waits for its reader after its turn is over, so the large ones have a bound of their own.
const largeAnswerBytes, mostUnsentBytes = 1 << 20, 256 << 20

func wantsJSON(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/api/") }

var (
	//go:embed pages/*.html
	pageFiles embed.FS
	//go:embed pages/style.css
	style string
)

// templates are parsed at their first use, which the other commands never pay for.
var templates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"name": render.Name, "names": render.Names, "lines": render.Lines, "kind": render.Kind, "capital": render.Capital, "count": render.Count[int],
		"comma": func(n int) string { return humanize.Comma(int64(n)) },
		"time":  func(t time.Time) string { return t.UTC().Format(time.DateTime) },
		"ago":   humanize.Time, "isolated": render.Isolated,
	}).ParseFS(pageFiles, "pages/*.html"))
})

// view is a page: a template, and what that is given.
type view struct {
	Template, Title string
	Data            any
	Bare            bool // for someone who hasn't been let in: it has no links
}

// frame is what surrounds each view.
type frame struct {
	view
	Root   string // the way from this page's folder to the first page
	Style  template.CSS
	Masked bool
}

func (s *Server) answerWith(action trail.Action, read reading) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, room := r.Context().Value(visitorKey{}).(trail.Visitor), r.URL.Query().Get("room")
		found, err := read(r)
		if err != nil {
			f := s.explain(err)
			s.trail.Note(who, f.insteadOf(action), room)
			s.fail(w, r, f)
			return
		}
		s.trail.Note(who, action, room)
		if s.MaskValues {
			found = masked(found)
		}
		s.write(w, r, http.StatusOK, found)
	})
}

// insteadOf is what a visitor has done, whose action failed. A failure may quote records, but holds no file.
func (f *failure) insteadOf(action trail.Action) trail.Action {
	switch {
	case f.Status == http.StatusForbidden:
		return trail.Denied
	case action == trail.Export:
		return trail.Read
	}
	return action
}

// write sends an answer whole, or not at all.
func (s *Server) write(w http.ResponseWriter, r *http.Request, status int, found answer) {
	if address, isElsewhere := found.(elsewhere); isElsewhere {
		redirect(w, string(address))
		return
	}
	var body bytes.Buffer
	var err error
	switch file, isFile := found.(download); {
	case isFile:
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": file.name}))
		body.Write(file.content)
	case wantsJSON(r):
		w.Header().Set("Content-Type", "application/json")
		err = render.JSON(&body, found)
	default:
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		err = s.draw(&body, r, found.(drawable))
	}
	if err != nil {
		s.Log.Error("can't write an answer", "path", r.URL.Path, "error", err)
		http.Error(w, "the answer can't be written", http.StatusInternalServerError)
		return
	}
	if size := min(int64(body.Len()), mostUnsentBytes); size > largeAnswerBytes && status == http.StatusOK {
		if !s.unsent.TryAcquire(size) {
			w.Header().Del("Content-Disposition")
			s.fail(w, r, errBusy)
			return
		}
		defer s.unsent.Release(size)
	}
	w.WriteHeader(status)
	_, _ = body.WriteTo(w) // the reader may have left
}

func (s *Server) draw(body *bytes.Buffer, r *http.Request, found drawable) error {
	page, err := found.page(r)
	if err != nil {
		return err
	}
	around := frame{page, "./" + strings.Repeat("../", max(strings.Count(r.URL.EscapedPath(), "/")-1, 0)), render.Style() + template.CSS(style), s.MaskValues}
	t := templates()
	return errors.Join(t.ExecuteTemplate(body, "top", around), t.ExecuteTemplate(body, page.Template, page.Data), t.ExecuteTemplate(body, "bottom", around))
}

// redirect keeps an address relative, where http.Redirect would lose a proxy's prefix.
func redirect(w http.ResponseWriter, address string) {
	w.Header().Set("Location", address)
	w.WriteHeader(http.StatusSeeOther)
}
