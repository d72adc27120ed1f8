package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// phase is a stretch of the run under one fault, with the figures of what began in it.
type phase struct {
	name  string
	start time.Time

	waits    []time.Duration // for acknowledgements on open logs
	openings []time.Duration // the same where a recorder first had to start, or open the log
	verdicts []time.Duration
	listings []time.Duration // from a fault's acknowledgement until `splits` lists it
	refusals int
	reads    int

	loadSaved int
	loadWaits []time.Duration // each second's longest
}

// phases is in time order, and the first has always begun.
type phases []*phase

func parsePhases(text string) (phases, error) {
	all := phases{{name: "start"}}
	for l := range strings.Lines(text) {
		at, name, _ := strings.Cut(strings.TrimSpace(l), " ")
		seconds, err := strconv.ParseFloat(at, 64)
		p := &phase{name: name, start: unixTime(seconds)}
		if err != nil || name == "" || p.start.Before(all[len(all)-1].start) {
			return nil, fmt.Errorf("phase %d: want 'UNIX-SECONDS NAME', in time order", len(all))
		}
		all = append(all, p)
	}
	return all, nil
}

func unixTime(seconds float64) time.Time { return time.UnixMilli(int64(seconds * 1000)) }

func (all phases) at(t time.Time) *phase {
	i := len(all) - 1
	for i > 0 && all[i].start.After(t) {
		i--
	}
	return all[i]
}

// outage returns how much of the time between from and to lay in outages.
func (all phases) outage(from, to time.Time) (sum time.Duration) {
	for i, p := range all {
		if strings.HasPrefix(p.name, "outage") {
			end := to.Sub(from)
			if i+1 < len(all) {
				end = min(end, all[i+1].start.Sub(from))
			}
			sum += max(0, end-max(0, p.start.Sub(from)))
		}
	}
	return sum
}

func (p *phase) count(a *answer, took time.Duration) {
	switch {
	case a.Command != "bisect":
		p.reads++
	case a.Exit == 0 || a.Exit == 1:
		p.verdicts = append(p.verdicts, took)
	default:
		p.refusals++
	}
}

// judgeFiles judges a log. The other paths are optional.
func judgeFiles(w io.Writer, logPath, phasesPath string, loadPaths ...string) error {
	all := phases{{name: "start"}}
	entries, err := readLog(logPath)
	if err = errors.Join(err, parseFile(phasesPath, parsePhases, &all)); err != nil {
		return err
	}
	findings := judge(entries, all)
	for _, path := range loadPaths {
		var load shard
		if err := parseFile(path, parseLoad, &load); err != nil {
			return err
		}
		findings = append(findings, judgeLoad(load, all)...)
	}
	all.print(w, findings, len(loadPaths))
	if len(findings) > 0 {
		return errBroken
	}
	return nil
}

func parseFile[T any](path string, parse func(string) (T, error), into *T) error {
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err == nil {
		*into, err = parse(string(text))
	}
	return err
}

// print writes a row for each phase, and the first findings of each kind in each.
func (all phases) print(w io.Writer, findings []finding, shards int) {
	const examples = 2
	slices.SortStableFunc(findings, func(a, b finding) int { return a.at.Compare(b.at) })
	broken, kinds, shown := map[*phase]int{}, map[string]int{}, map[string]int{}
	for _, f := range findings {
		p := all.at(f.at)
		broken[p]++
		kinds[f.kind]++
		if shown[p.name+f.kind]++; shown[p.name+f.kind] <= examples {
			fmt.Fprintf(w, "%s [%s] %s: %s\n", f.at.Format("15:04:05.000"), p.name, f.kind, f.text)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\tLINES\tACK MS p50/max\tNEW LOG\tVERDICTS\tMS\tNO VERDICT\tREADS\tLISTED MS\tLOAD/S\tITS LONGEST ACKS\tBROKEN")
	for _, p := range all {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\t%s\t%d\t%d\t%s\t%d\t%s\t%d\n", p.name, len(p.waits)+len(p.openings),
			spread(p.waits), spread(p.openings), len(p.verdicts), spread(p.verdicts), p.refusals, p.reads, spread(p.listings),
			shards*p.loadSaved/max(1, len(p.loadWaits)), spread(p.loadWaits), broken[p])
	}
	table.Flush()
	fmt.Fprintf(w, "%d broken promises %s\n", len(findings), encode(kinds))
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "-"
	}
	slices.Sort(times)
	return fmt.Sprintf("%d/%d", times[len(times)/2].Milliseconds(), times[len(times)-1].Milliseconds())
}
