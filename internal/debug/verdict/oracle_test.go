package verdict_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/oracle"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

var (
	roomsFlag = flag.Uint64("rooms", 12, "rooms for each scenario")
	firstFlag = flag.Uint64("first", 1, "the first room's seed")
	stuckFlag = flag.Duration("stuck", 3*time.Minute, "how long one room may take")
	keepFlag  = flag.String("keep", "", "a folder for the history lines of rooms that fail")
)

const room = "r"

// debugger is verdict.Bisect, or a broken one.
type debugger func(context.Context, *trial, setup) (*verdict.Report, error)

// trial is one generated room.
type trial struct {
	*plan
	logs  map[string][]history.Record
	truth *sim.Truth
}

// setup is a question, and all the circumstances that must not change its answer.
type setup struct {
	Replicas     []string
	Since, Until verdict.Bound
	Interval     uint64
	SpanSize     int
	Window       uint64
	Exhaustive   bool
	Quick        bool
	Expired      map[string]history.Pos // where retention begins; a query rounds it down to checkpoints
	Sweeping     sweeping
}

func newTrial(s scenario, seed uint64) (*trial, error) {
	t := &trial{plan: newPlan(s, seed), logs: map[string][]history.Record{}}
	logs, truth, err := sim.Generate(t.Config)
	if err != nil {
		return nil, err
	}
	if t.truth = truth; t.edit != nil {
		t.edit(logs)
	}
	for i, log := range logs {
		if len(log) > 0 {
			t.logs[truth.Replicas[i]] = log
		}
	}
	return t, nil
}

func (t *trial) replicas() []string { return slices.Sorted(maps.Keys(t.logs)) }

func bisect(ctx context.Context, t *trial, s setup) (*verdict.Report, error) {
	source := &memory.Source{Interval: s.Interval, SpanSize: s.SpanSize}
	if err := t.capture(ctx, source, s.Sweeping, s.Window); err != nil {
		return nil, err
	}
	for replica, pos := range s.Expired {
		s.Expired[replica] = source.Expire(room, replica, pos)
	}
	if s.Expired != nil && s.Sweeping == forgetful {
		if err := sweepAfresh(ctx, source, s.Window); err != nil {
			return nil, err
		}
	}
	return verdict.Bisect(ctx, source, verdict.Query{
		Room: room, Replicas: s.Replicas, Since: s.Since, Until: s.Until, Reducer: kv.Reducer{}, Window: s.Window, Exhaustive: s.Exhaustive, Quick: s.Quick,
	})
}

// examine holds a debugger to the oracle on the whole room, to itself under
// other circumstances, and to the oracle again on parts of the room.
func (t *trial) examine(ctx context.Context, debug debugger, want expectation) error {
	ask := func(s setup, ruling *oracle.Ruling) (*verdict.Report, error) {
		report, err := debug(ctx, t, s)
		if err == nil && (s.Quick || s.Expired != nil) {
			err = ruling.CheckPartial(report)
		} else if err == nil {
			err = ruling.Check(report)
		}
		if err != nil {
			return nil, fmt.Errorf("%w\nreport: %s\nsetup: %s", err, gist(report), s)
		}
		return report, nil
	}
	ruling := oracle.Judge(oracle.Case{Logs: t.logs})
	first := t.circumstances(setup{})
	first.Interval, first.Sweeping, first.Exhaustive = t.interval, unswept, false
	report, err := ask(first, ruling)
	if err != nil {
		return err
	}
	if want == agreement && report.Outcome != verdict.Agree || want == aSplit && report.Outcome != verdict.Split {
		return fmt.Errorf("the scenario belies its name: %s", gist(report))
	}

	reordered := first
	reordered.SpanSize, reordered.Replicas = pick(t.plan, 1, 7, 100), t.shuffled()
	for _, s := range []setup{reordered, t.circumstances(setup{}), t.circumstances(setup{})} {
		other, err := ask(s, ruling)
		if err != nil {
			return err
		}
		if gist(other) != gist(report) && (len(s.Replicas) > 0 || !mayBeFaint(report) && !mayBeFaint(other)) {
			return fmt.Errorf("the verdict changes\nfrom: %s\nsetup: %s\nto: %s\nsetup: %s", gist(report), first, gist(other), s)
		}
	}
	for range 2 {
		s := t.circumstances(t.narrowed())
		if _, err := ask(s, oracle.Judge(oracle.Case{Logs: t.logs, Replicas: s.Replicas, Since: s.Since, Until: s.Until})); err != nil {
			return err
		}
	}
	if report.Reason != "" {
		return nil
	}
	s := t.circumstances(t.partial())
	ruling.Expired = s.Expired
	_, err = ask(s, ruling)
	return err
}

// partial is a query that sees only part of the truth: by bisection alone, or after retention.
func (t *trial) partial() setup {
	if t.IntN(3) == 0 {
		return setup{Quick: true}
	}
	s, share := setup{Expired: map[string]history.Pos{}}, t.Float64()*0.7
	for _, replica := range t.replicas() {
		s.Expired[replica] = history.Pos((share + t.Float64()*0.1) * float64(len(t.logs[replica])))
	}
	return s
}

func (t *trial) circumstances(s setup) setup {
	s.Interval, s.SpanSize, s.Window = t.anyInterval(), pick(t.plan, 3, 64, 1000), pick[uint64](t.plan, 0, 8, 32, 128)
	s.Sweeping, s.Exhaustive = sweeping(t.IntN(int(sweepings))), t.IntN(8) == 0
	return s
}

func (t *trial) shuffled() []string {
	replicas := t.replicas()
	t.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	return replicas
}

// narrowed picks some of the replicas and, where the oracle takes them, bounds.
func (t *trial) narrowed() (s setup) {
	s.Replicas = t.shuffled()
	s.Replicas = s.Replicas[:2+t.IntN(len(s.Replicas)-1)]
	for _, log := range t.logs {
		if log[len(log)-1].Pos != history.Pos(len(log)) || slices.ContainsFunc(log, func(r history.Record) bool { return r.Kind == history.Restore }) {
			return s
		}
	}
	replica := pick(t.plan, s.Replicas...)
	end := history.Pos(len(t.logs[replica]))
	var places [2]history.Pos
	for i := range places {
		places[i] = 1 + history.Pos(t.Uint64N(uint64(end)))
		if t.truth != nil && len(t.truth.Splits) > 0 && t.IntN(2) == 0 { // at a fault, or next to it
			at := pick(t.plan, t.truth.Splits...).Positions[slices.Index(t.truth.Replicas, replica)]
			places[i] = min(end, max(2, at+history.Pos(t.IntN(3)))-1)
		}
	}
	choice := t.IntN(3)
	if choice != 0 {
		s.Since = verdict.Bound{Replica: replica, Pos: min(places[0], places[1])}
	}
	if choice != 1 {
		s.Until = verdict.Bound{Replica: replica, Pos: max(places[0], places[1])}
	}
	return s
}

func (s setup) String() string {
	bound := func(b verdict.Bound) string {
		if !b.Time.IsZero() {
			return b.Time.Format(time.RFC3339Nano)
		}
		return fmt.Sprint(b.Replica, ":", b.Pos)
	}
	return fmt.Sprintf("replicas %v, since %s, until %s, interval %d, span size %d, window %d, exhaustive %v, quick %v, expired %v, %v",
		s.Replicas, bound(s.Since), bound(s.Until), s.Interval, s.SpanSize, s.Window, s.Exhaustive, s.Quick, s.Expired, s.Sweeping)
}

// gist is the part of a report that no circumstance may change.
func gist(r *verdict.Report) string {
	if r == nil {
		return "none"
	}
	parts := []any{r.Outcome, r.Reason, r.Missing}
	for _, c := range []*verdict.Culprit{r.Culprit, r.Lasting} {
		if c != nil {
			parts = append(parts, []any{c.Kind, c.ID, c.With, c.Replica, c.Keys, c.Positions, c.Between, map[string]bool{"healed": c.Healed}})
		}
	}
	text, _ := json.Marshal(parts)
	return string(text)
}

// mayBeFaint reports whether a report names a kind of split that may go unreported.
func mayBeFaint(r *verdict.Report) bool {
	return slices.ContainsFunc([]*verdict.Culprit{r.Culprit, r.Lasting}, func(c *verdict.Culprit) bool {
		return c != nil && (c.Kind == verdict.Order || c.Kind == verdict.Content)
	})
}

func (s scenario) testName() string {
	return strings.Trim(regexp.MustCompile(`\W+`).ReplaceAllString(s.name, "_"), "_")
}

// eachRoom runs a check on the rooms that the flags ask for, and prints a command for each failure.
func eachRoom(t *testing.T, scenarios []scenario, check func(*trial, scenario) error) {
	const enough = 10 // failures to print for one scenario
	test := t.Name()
	for _, s := range scenarios {
		name := s.testName()
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failures atomic.Int32
			var group errgroup.Group
			group.SetLimit(4)
			for seed := *firstFlag; seed < *firstFlag+*roomsFlag; seed++ {
				group.Go(func() error {
					trial, err := newTrial(s, seed)
					if err == nil && len(trial.logs) > 1 {
						err = unlessStuck(func() error { return check(trial, s) })
					}
					if err != nil && failures.Add(1) <= enough {
						t.Errorf("%v\nfaults: %+v\nlives: %+v\nrepeat: go test ./internal/debug/verdict -run '^%s$/^%s$' -first %d -rooms 1",
							err, trial.Faults, trial.Lives, test, name, seed)
						return trial.keep(fmt.Sprintf("%s-%d.jsonl", name, seed))
					}
					return nil
				})
			}
			if err := group.Wait(); err != nil {
				t.Error(err)
			}
			if t.Failed() {
				t.Logf("%d of %d rooms failed", failures.Load(), *roomsFlag)
			}
		})
	}
}

// unlessStuck turns an endless loop into a failure that names its room.
func unlessStuck(check func() error) error {
	done := make(chan error, 1)
	go func() { done <- check() }()
	select {
	case err := <-done:
		return err
	case <-time.After(*stuckFlag):
		return fmt.Errorf("no verdict after %v", *stuckFlag)
	}
}

func (t *trial) keep(name string) error {
	if *keepFlag == "" {
		return nil
	}
	var text []byte
	for _, replica := range t.replicas() {
		for i := range t.logs[replica] {
			text = lines.Append(text, room, replica, &t.logs[replica][i], nil)
		}
	}
	return os.WriteFile(filepath.Join(*keepFlag, name), text, 0o600)
}

func TestAgainstOracle(t *testing.T) {
	t.Logf("%d rooms for each of %d scenarios", *roomsFlag, len(scenarios))
	eachRoom(t, scenarios, func(trial *trial, s scenario) error { return trial.examine(t.Context(), bisect, s.want) })
}
