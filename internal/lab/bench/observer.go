package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

// observer looks at a cluster's processes again and again, and so learns what two
// readings can't: what a node had used when it was killed, and a sweeper's worst lag.
type observer struct {
	meter       Meter
	first, last map[int]Usage // of the nodes, by pid
	lags        []time.Duration
	unanswered  int // looks at the sweepers that failed
}

// observe looks until stop returns. Only then may the observer be read.
func observe(ctx context.Context, meter Meter) (o *observer, stop func()) {
	o = &observer{meter: meter, first: map[int]Usage{}, last: map[int]Usage{}}
	o.lookAtNodes(o.first)
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		for wait.For(ctx, 100*time.Millisecond) == nil {
			o.lookAtNodes(o.last)
		}
		o.lookAtNodes(o.last)
	})
	looking.Go(func() {
		for len(meter.folders("sweeper")) > 0 && wait.For(ctx, time.Second) == nil {
			state, err := meter.sweepers(ctx)
			if err == nil {
				o.lags = append(o.lags, state.lag)
			} else if ctx.Err() == nil {
				o.unanswered++
			}
		}
	})
	return o, func() { cancel(); looking.Wait() }
}

func (o *observer) lookAtNodes(into map[int]Usage) {
	for _, pid := range o.meter.pids("node") {
		if usage := usageOf([]int{pid}); usage.PeakMemory > 0 { // a dying process has none
			into[pid] = usage
		}
	}
}

// nodes returns what all of them used, and the most CPU time that one took of each core that it may run on.
func (o *observer) nodes() (all Usage, busiest time.Duration) {
	for pid, last := range o.last {
		used := last.since(o.first[pid])
		all.add(used)
		busiest = max(busiest, used.CPU/time.Duration(max(1, used.Cores)))
	}
	return all, busiest
}

// sweeperState is what the sweepers' metrics say.
type sweeperState struct {
	lag    time.Duration
	events float64
	// troubled counts the rooms that they don't take for healthy.
	troubled float64
}

func (m Meter) sweepers(ctx context.Context) (state sweeperState, err error) {
	for _, folder := range m.folders("sweeper") {
		values, err := Scrape(ctx, folder)
		if err != nil {
			return state, err
		}
		state.lag = max(state.lag, time.Duration(values["splitpoint_sweeper_lag_seconds"]*float64(time.Second)))
		state.events += values["splitpoint_sweeper_events_total"]
		for _, kind := range []string{"split", "unexplained", "wrong_reducer", "broken"} {
			state.troubled += values["splitpoint_sweeper_"+kind+"_rooms"]
		}
	}
	return state, nil
}

// Scrape returns the gauges and counters of the process that runs in a folder, summed over their labels.
// Under a name such as `splitpoint_node_calls_total{open}` it also has the sum for each label's value.
func Scrape(ctx context.Context, folder string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	text, err := AskMonitor(ctx, folder, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			value := metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			values[name] += value
			for _, label := range metric.GetLabel() {
				values[name+"{"+label.GetValue()+"}"] += value
			}
		}
	}
	return values, err
}

// AskMonitor gets a page from the metrics' port of the process that runs in a folder.
func AskMonitor(ctx context.Context, folder, path string) ([]byte, error) {
	addr, err := os.ReadFile(filepath.Join(folder, clusterdir.MetricsFile))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+strings.TrimSpace(string(addr))+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
