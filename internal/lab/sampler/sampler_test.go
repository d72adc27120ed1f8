package sampler

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

func TestASampleHasWhatGrewInASecond(t *testing.T) {
	start := time.Unix(1e9, 0)
	before := reading{at: start, counters: map[string]float64{"still": 5, "bytes": 100}, processes: map[int]process{
		1: {Ours + "fleet", 10, 3}, 2: {name: Ours + "node", own: 50},
	}}
	after := reading{at: start.Add(2 * time.Second), counters: map[string]float64{"still": 5, "bytes": 300, "new": 8}, processes: map[int]process{
		1: {Ours + "fleet", 13, 4}, 3: {name: Ours + "node", own: 1},
	}}
	want := map[string]float64{"bytes": 100, "new": 4, Ours + "fleet": 1.5, Ours + "fleet's children": 0.5, Ours + "node": 0.5}
	if got := after.since(before, Machine).Rates; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestATimelineMayEndInsideALine(t *testing.T) {
	if samples := Must(Read(strings.NewReader(`{"of": "machine"}` + "\n" + `{"of": "mach`))); len(samples) != 1 {
		t.Errorf("got %v", samples)
	}
}

func TestANodeThatStartsLaterIsSampled(t *testing.T) {
	if _, err := openMachine(); err != nil {
		t.Skip(err)
	}
	var scrapes atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# TYPE %[1]s counter\n%[1]s %d\n# TYPE splitpoint_node_ready gauge\nsplitpoint_node_ready 1\n", ProcessCPU, scrapes.Add(1))
	}))
	defer node.Close()
	dir := t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	timeline, writer := io.Pipe()
	go func() { writer.CloseWithError(Sampler{Dir: dir, Every: 10 * time.Millisecond}.Run(ctx, writer)) }()
	var got Sample
	for lines := bufio.NewReader(timeline); got.Of != "node-0"; {
		got = Must(Read(strings.NewReader(Must(lines.ReadString('\n')))))[0]
		Check(os.MkdirAll(filepath.Join(dir, "node-0"), 0o700))
		Check(os.WriteFile(filepath.Join(dir, "node-0", clusterdir.MetricsFile), []byte(node.Listener.Addr().String()), 0o600))
	}
	stop()
	Must(io.Copy(io.Discard, timeline))
	if cores := got.Rates[ProcessCPU]; cores == 0 || got.Rates[Work+unprofiled] != cores || got.Levels["ready"] != 1 {
		t.Errorf("got %+v", got)
	}
}
