package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/sampler"
)

// results are the files of all machines.
type results struct {
	machines []*machine // by index
	shards   day.Shards
	events   []day.Span // each begins a phase, and has no end
	notes    string     // what other commands printed, such as those about the big room
	failures []error
}

type machine struct {
	Index, Of int
	Role      string

	shard    *day.Shard // of a sender
	timeline []sampler.Sample
}

func (m *machine) String() string { return fmt.Sprint(m.Role, " ", m.Index) }

func gather(folder fs.FS) (*results, error) {
	r := new(results)
	err := fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && path.Base(name) == "machine.json" {
			err = r.take(folder, path.Dir(name))
		}
		return err
	})
	slices.SortFunc(r.machines, func(a, b *machine) int { return cmp.Compare(a.Index, b.Index) })
	return r, err
}

// take adds the results of one machine.
func (r *results) take(folder fs.FS, dir string) error {
	m := new(machine)
	var failed error
	with := func(name string, parse func(text []byte) error) {
		text, err := readFile(folder, path.Join(dir, name))
		if err == nil && len(text) > 0 { // a command that has failed or still runs leaves none
			err = parse(text)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = errors.Join(failed, fmt.Errorf("%s: %w", path.Join(dir, name), err))
		}
	}
	with("machine.json", func(text []byte) error { return json.Unmarshal(text, m) })
	with("shard.json", func(text []byte) error { return json.Unmarshal(text, &m.shard) })
	with("timeline.jsonl", func(text []byte) (err error) {
		m.timeline, err = sampler.Read(bytes.NewReader(text))
		return err
	})
	with("events.txt", r.addEvents)
	for _, name := range []string{"whole.txt", "verdicts.txt", "verify.txt"} {
		with(name, func(text []byte) error { r.notes += string(text); return nil })
	}
	if r.machines = append(r.machines, m); m.Role == "sender" || m.Role == "desk" { // the others have no part that ends
		r.failures = append(r.failures, failureIn(folder, dir))
	}
	if m.shard != nil {
		r.shards, r.failures = append(r.shards, m.shard), append(r.failures, m.shard.Err())
	}
	return failed
}

// readFile takes NAME.gz if there is no NAME.
func readFile(folder fs.FS, name string) ([]byte, error) {
	text, err := fs.ReadFile(folder, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return text, err
	}
	if text, err = fs.ReadFile(folder, name+".gz"); err != nil {
		return nil, err
	}
	plain, err := gzip.NewReader(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}

// addEvents reads lines such as "1799557200.25 node down": the Unix time at which a phase begins, and its name.
func (r *results) addEvents(text []byte) error {
	for line := range strings.Lines(string(text)) {
		at, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		seconds, err := strconv.ParseFloat(at, 64)
		if err != nil {
			return err
		}
		r.events = append(r.events, day.Span{Name: name, From: time.UnixMilli(int64(seconds * 1e3))})
	}
	return nil
}

// traffic is the day proper, after its warm-up.
func (r *results) traffic() day.Span {
	o := r.shards[0].Options
	return day.Span{Name: "the day", From: o.Begin.Add(o.WarmUp), To: o.Begin.Add(o.WarmUp + o.Duration)}
}

// phases cuts the day at the storm and at each event. An event from before the day names its first phase.
func (r *results) phases() (spans []day.Span) {
	all := r.traffic()
	storm := all.From.Add(all.To.Sub(all.From) / 4)
	events := slices.SortedStableFunc(slices.Values(r.events), func(a, b day.Span) int { return a.From.Compare(b.From) })
	if !slices.ContainsFunc(events, func(e day.Span) bool { return all.Has(e.From) && (e.Name == "storm" || e.From.Before(storm)) }) {
		at, _ := slices.BinarySearchFunc(events, storm, func(e day.Span, t time.Time) int { return e.From.Compare(t) })
		events = slices.Insert(events, at, day.Span{Name: "storm", From: storm})
	}
	spans = []day.Span{{Name: "calm", From: all.From, To: all.To}}
	for _, e := range events {
		switch last := &spans[len(spans)-1]; {
		case e.Name == last.Name || !e.From.Before(all.To):
		case e.From.Sub(last.From) < time.Second:
			last.Name = e.Name
		default:
			last.To = e.From
			spans = append(spans, day.Span{Name: e.Name, From: e.From, To: all.To})
		}
	}
	return spans
}

// failureIn returns nil only if a machine has come to the end of its part.
func failureIn(folder fs.FS, dir string) error {
	code, err := fs.ReadFile(folder, path.Join(dir, "offer.exit"))
	if err != nil {
		return fmt.Errorf("%s has not ended", dir)
	}
	if string(code) == "0\n" {
		return nil
	}
	log, err := fs.ReadFile(folder, path.Join(dir, "offer.log"))
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return errors.Join(fmt.Errorf("%s: %.300s", dir, lines[len(lines)-1]), err)
}

func (r *results) err() error {
	failed := errors.Join(r.failures...)
	if len(r.shards) == 0 {
		return errors.Join(failed, errors.New("no sender's results are there"))
	}
	if planned := r.machines[0].Of; len(r.machines) != planned {
		failed = errors.Join(failed, fmt.Errorf("these are the results of %d machines, and the plan has %d", len(r.machines), planned))
	}
	if planned := r.shards[0].Options.Shards; len(r.shards) != planned {
		failed = errors.Join(failed, fmt.Errorf("these are the results of %d shards, and the day has %d", len(r.shards), planned))
	}
	return failed
}
