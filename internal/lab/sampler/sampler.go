// Package sampler keeps a timeline of what one machine spends its time on, and of what the nodes and
// sweepers on it do. The timelines of a benchmark's machines can be cut into phases afterwards.
package sampler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/lab/bench"
)

// Sample is one line of a timeline. A value that it lacks was zero.
type Sample struct {
	// Of is [Machine], or the name of the folder of a node or a sweeper.
	Of   string    `json:"of"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Rates is how fast each counter grew, in a second, so a time of CPU is given in cores.
	Rates map[string]float64 `json:"rates"`
	// Levels has the gauges at the end.
	Levels map[string]float64 `json:"levels,omitempty"`
}

// Machine is the Of of the samples of the whole machine.
const Machine = "machine"

// Work begins the name of a node's rate that is its cores for one label of its profile.
const Work = "work/"

// Sampler says what to sample, and how often.
type Sampler struct {
	Dir   string        // holds the folders of the nodes and sweepers, which may come and go
	Every time.Duration // for the machine
	// Window is for a node or a sweeper, in whole seconds. One that is killed loses the last.
	Window time.Duration
	// ProfilesTo, if set, is a folder that gets each node's last CPU profile of every half minute.
	ProfilesTo string
}

// Run writes a line of JSON for each sample until the context ends. It needs Linux's /proc.
func (s Sampler) Run(ctx context.Context, timeline io.Writer) error {
	m, err := openMachine()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var watching sync.WaitGroup
	defer watching.Wait()
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	write := func(sample Sample) {
		mu.Lock()
		defer mu.Unlock()
		if err := json.NewEncoder(timeline).Encode(sample); err != nil {
			fail(err)
		}
	}
	watched := map[string]bool{}
	for before := m.read(); wait.For(running, s.Every) == nil; {
		after := m.read()
		write(after.since(before, Machine))
		before = after
		files, _ := filepath.Glob(filepath.Join(s.Dir, "*", clusterdir.MetricsFile)) // it fails only for a bad pattern
		for _, file := range files {
			if folder := filepath.Dir(file); !watched[folder] {
				watched[folder] = true
				watching.Go(func() { s.watch(running, folder, write) })
			}
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// watch samples the process of a folder whenever one runs there.
func (s Sampler) watch(ctx context.Context, folder string, write func(Sample)) {
	for ctx.Err() == nil {
		before, err := scrape(ctx, folder)
		for err == nil {
			var after reading
			var shares, places map[string]float64
			if shares, places, err = s.await(ctx, folder); err == nil {
				after, err = scrape(ctx, folder)
			}
			if err == nil {
				sample := after.since(before, filepath.Base(folder))
				for label, share := range shares {
					set(sample.Rates, Work+label, share*sample.Rates[ProcessCPU])
				}
				for place, calls := range places {
					set(sample.Rates, Where+place, calls)
				}
				write(sample)
				before = after
			}
		}
		_ = wait.For(ctx, s.Every/4) // the loop sees that
	}
}

// await lets a window pass, and returns the shares of a node's profile over it, and where its readers' calls were.
func (s Sampler) await(ctx context.Context, folder string) (shares, places map[string]float64, _ error) {
	if !strings.HasPrefix(filepath.Base(folder), "node") {
		return nil, nil, wait.For(ctx, s.Window)
	}
	looking, stop := context.WithCancel(ctx)
	looked := make(chan map[string]float64)
	go func() { looked <- lookAtCalls(looking, folder) }()
	encoded, err := bench.AskMonitor(ctx, folder, fmt.Sprintf("/debug/pprof/profile?seconds=%d", s.Window/time.Second))
	if err == nil && s.ProfilesTo != "" {
		name := fmt.Sprintf("%s-%s.pprof", filepath.Base(folder), time.Now().Truncate(30*time.Second).Format("150405"))
		err = os.WriteFile(filepath.Join(s.ProfilesTo, name), encoded, 0o600)
	}
	stop()
	return SharesOf(encoded), <-looked, err
}

// ProcessCPU is the rate of a node or a sweeper that is its cores, without its children's.
const ProcessCPU = "process_cpu_seconds_total"

// scrape reads a process's metrics, and drops "splitpoint_node_" or the like from their names.
func scrape(ctx context.Context, folder string) (reading, error) {
	values, err := bench.Scrape(ctx, folder)
	r := newReading()
	for name, value := range values {
		if ours, is := strings.CutPrefix(name, "splitpoint_"); is {
			_, name, _ = strings.Cut(ours, "_")
		} else if name != ProcessCPU && name != "process_resident_memory_bytes" {
			continue
		}
		if strings.Contains(name, "_total") {
			r.counters[name] = value
		} else {
			set(r.levels, name, value)
		}
	}
	return r, err
}

// reading is the running totals and the gauges at one moment.
type reading struct {
	at               time.Time
	counters, levels map[string]float64
	processes        map[int]process // of a machine
}

func newReading() reading {
	return reading{at: time.Now(), counters: map[string]float64{}, levels: map[string]float64{}}
}

func (r reading) since(before reading, of string) Sample {
	grown := cpuByName(before.processes, r.processes)
	for name, total := range r.counters {
		grown[name] = total - before.counters[name]
	}
	s := Sample{Of: of, From: before.at.Truncate(time.Millisecond), To: r.at.Truncate(time.Millisecond), Rates: map[string]float64{}, Levels: r.levels}
	for name, growth := range grown {
		set(s.Rates, name, max(0, growth)/r.at.Sub(before.at).Seconds())
	}
	return s
}

// set keeps four digits of a value, unless it is zero, so that a timeline stays small.
func set(values map[string]float64, name string, value float64) {
	if value != 0 {
		values[name], _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 4, 64), 64) // which it has just formatted
	}
}

// Read returns a timeline's samples. Its last line may be cut short, since a sampler runs until it is killed.
func Read(timeline io.Reader) (samples []Sample, err error) {
	for decoder := json.NewDecoder(timeline); ; {
		var s Sample
		if err := decoder.Decode(&s); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		samples = append(samples, s)
	}
}
