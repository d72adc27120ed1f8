package monitor

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

type healthy struct{}

func (healthy) Measure(Sample) {}
func (healthy) Healthy() error { return nil }
func (healthy) Ready() error   { return nil }

func TestOnlyThisMachineGetsProfiles(t *testing.T) {
	for _, c := range []struct {
		from, path string
		want       int
	}{
		{"127.0.0.1:9", "/debug/pprof/goroutine", http.StatusOK},
		{"[::1]:9", "/debug/pprof/heap", http.StatusOK},
		{"127.0.0.1:9", "/debug/pprof/cmdline", http.StatusNotFound},
		{"192.0.2.1:9", "/debug/pprof/goroutine", http.StatusForbidden},
		{"192.0.2.1:9", "/debug/pprof/profile", http.StatusForbidden},
		{"192.0.2.1:9", "/metrics", http.StatusOK},
	} {
		request, response := httptest.NewRequest(http.MethodGet, c.path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		if routes(healthy{}).ServeHTTP(response, request); response.Code != c.want {
			t.Errorf("%s from %s: status %d, want %d", c.path, c.from, response.Code, c.want)
		}
	}
}
