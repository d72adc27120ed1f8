// Package monitor serves a process's Prometheus metrics and health checks. They
// hold counts and nodes' names, and nothing of any room.
package monitor

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/splitpoint/internal/base/porch"
)

// DefaultAddr is any free port that only this machine can reach.
const DefaultAddr = "127.0.0.1:0"

// Subject is what is monitored.
type Subject interface {
	// Measure reports the current values.
	Measure(Sample)
	// Healthy says why the process needs an operator, and Ready why it can't yet do its whole job.
	Healthy() error
	Ready() error
}

// Sample takes the values of one scrape. Labels alternate names and values.
type Sample struct{ metrics chan<- prometheus.Metric }

// Gauge reports a value that may fall.
func (s Sample) Gauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

// Flag reports a gauge that is 1 or 0.
func (s Sample) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.Gauge(name, help, value)
}

// Counter reports a value that only grows.
func (s Sample) Counter(name, help string, value float64, labels ...string) {
	s.add(prometheus.CounterValue, name, help, value, labels)
}

func (s Sample) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("splitpoint_"+name, help, nil, pairs), kind, value)
}

// collector describes nothing, which makes it "unchecked": its labels may change between scrapes.
type collector struct{ Subject }

func (collector) Describe(chan<- *prometheus.Desc)           {}
func (c collector) Collect(metrics chan<- prometheus.Metric) { c.Measure(Sample{metrics}) }

// Server answers /metrics, /healthz, /readyz and /debug/pprof/.
type Server struct {
	Addr string
	http *http.Server
}

// Start serves at addr until Close.
func Start(addr string, subject Subject) (*Server, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("metrics: %w", err)
	}
	s := &Server{listener.Addr().String(), &http.Server{Handler: routes(subject), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}}
	const mostConnections = 64
	callers := porch.New(min(porch.FileLimit()/16, mostConnections))
	s.http.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew: // which holds up the accepting
			callers.Enter(conn)
		case http.StateClosed:
			callers.Leave(conn)
		}
	}
	go s.http.Serve(listener) //nolint:errcheck // it returns only on Close
	return s, nil
}

func routes(subject Subject) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{subject}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", check(subject.Healthy))
	mux.Handle("GET /readyz", check(func() error { return errors.Join(subject.Healthy(), subject.Ready()) }))
	// Profiles hold stacks and counts. The command line, which may hold a secret, is left out.
	mux.HandleFunc("GET /debug/pprof/", local(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", local(pprof.Profile))
	return mux
}

// local keeps a profile from other machines. The port is opened to them for the
// metrics' sake, and each dump of the goroutines stops the process.
func local(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served over loopback only", http.StatusForbidden)
			return
		}
		h(w, r)
	}
}

func check(f func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := f(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// Close stops the server.
func (s *Server) Close() error { return s.http.Close() }
