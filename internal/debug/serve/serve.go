// Package serve answers in a browser, and as JSON, what the debugger's commands answer in a terminal. It only reads.
//
// A request passes the door (door.go), waits for one of a few turns (turns.go, memory.go), and is put to package ask
// (a file for each page) or to the list of incidents (keeper.go). Its answer is masked if need be (mask.go), and written
// as JSON or through a template in pages/. The pages run no script, and their links are relative, so that a proxy may add a prefix.
package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/internal/base/porch"
	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/sweep"
)

// Lister returns all the incidents that there are, and how far that list can be trusted. Only one call is under way at a time.
type Lister func(context.Context) (sweep.Summary, error)

// Options configure a Server.
type Options struct {
	// Ask runs work with the source, and a room's reducer. Its answers stand only if Ask returns nil.
	Ask  func(ctx context.Context, room string, work func(context.Context, *ask.Asker) error) error
	List Lister
	// Annals is nil unless the source is a cluster.
	Annals *sweep.Annals
	Access

	Timeout    time.Duration // of a request
	AtOnce     int           // questions, and as many listings
	MaskValues bool
	// IsShortOfMemory is optional.
	IsShortOfMemory func() bool
	Log             *slog.Logger
}

// Server is an http.Handler.
type Server struct {
	Options
	routes *http.ServeMux
	keeper *keeper
	trail  *trail.Trail
	unsent *semaphore.Weighted // in bytes
}

// reading answers one kind of request.
type reading func(*http.Request) (answer, error)

// answer is a download, or else is drawable.
type answer any

// drawable is what a bot gets as JSON, and a person as a page.
type drawable interface {
	page(*http.Request) (view, error)
}

// New returns a Server that is yet to Serve.
func New(options Options) *Server {
	s := &Server{Options: options, routes: http.NewServeMux(), keeper: newKeeper(options.List), trail: trail.New(options.Log)}
	s.unsent = semaphore.NewWeighted(mostUnsentBytes)
	// The list has turns of its own, so that it opens while slow questions hold all of theirs.
	questions, listings := newTurns(options.AtOnce), newTurns(options.AtOnce)
	memory := newShortage(options.IsShortOfMemory)
	for name, read := range map[string]reading{"bisect": s.bisect, "show": s.show, "diff": s.diff, "replicas": s.replicas} {
		s.routes.Handle("GET /"+name, s.answerWith(trail.Read, questions.limit(memory.limit(read))))
		s.routes.Handle("GET "+apiRoot+name, s.answerWith(trail.Read, questions.limit(memory.limit(read))))
	}
	s.routes.Handle("GET /{$}", s.answerWith(trail.List, listings.limit(s.incidents)))
	s.routes.Handle("GET "+apiRoot+"incidents", s.answerWith(trail.List, listings.limit(s.incidents)))
	s.routes.Handle("GET /case", s.answerWith(trail.Export, questions.limit(memory.limit(s.caseFile))))
	s.routes.HandleFunc("GET /ask", s.askForm)
	s.routes.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) { s.fail(w, r, errNoPage) })
	return s
}

// Serve answers on a listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var listing sync.WaitGroup
	defer listing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listing.Go(func() { s.keeper.run(ctx) })

	const mostStrangers, transferTime = 256, 30 * time.Second
	strangers := porch.New(min(porch.FileLimit()/4, mostStrangers))
	server := &http.Server{
		Handler: s, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: s.Timeout + transferTime, WriteTimeout: s.Timeout + transferTime,
		IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, onAdmissionKey{}, func() { strangers.Leave(conn) })
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				strangers.Enter(conn)
			case http.StateClosed:
				strangers.Leave(conn)
			}
		},
	}
	if s.Certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{*s.Certificate}})
	}
	stopped := make(chan error, 1)
	defer context.AfterFunc(ctx, func() { stopped <- shutDown(server) })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return <-stopped
}

// shutDown gives the requests that were cut short a moment to say so. It doesn't wait for readers that are slow.
func shutDown(server *http.Server) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // Close ends what is left
	return server.Close()
}

// onAdmissionKey leads to the func() that a connection's context has for when its caller has proved who they are.
type onAdmissionKey struct{}

// visitorKey leads to the trail.Visitor of a request that has been let in.
type visitorKey struct{}

var safetyHeaders = map[string]string{
	"Content-Security-Policy":      "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
	"Cache-Control":                "no-store",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for name, value := range safetyHeaders {
		w.Header().Set(name, value)
	}
	who, admitted := s.admit(w, r)
	if !admitted {
		return
	}
	if onAdmission, has := r.Context().Value(onAdmissionKey{}).(func()); has {
		onAdmission()
	}
	params, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil { // URL.Query would drop the broken part, and so ask another question
		s.fail(w, r, ask.WrongCallf("the address is malformed: %w", err))
		return
	}
	if respellTimes(params) {
		r = r.Clone(r.Context())
		r.URL.RawQuery = params.Encode()
	}
	ctx := context.WithValue(r.Context(), visitorKey{}, trail.Visitor{Name: who, Addr: r.RemoteAddr})
	ctx, cancel := context.WithTimeoutCause(ctx, s.Timeout, tooSlow(s.Timeout))
	defer cancel()
	s.routes.ServeHTTP(w, r.WithContext(ctx))
}
