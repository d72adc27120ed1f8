package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// The demo's load: five seconds of it, which two cores can carry.
const (
	demoRooms   = 200
	demoEvents  = 50_000
	demoRate    = 10_000
	demoTimeout = 2 * time.Minute
)

func newDemo(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Plant a fault, capture it on a small cluster while a node dies, and find it",
		Long: `Demo starts three capture nodes in a temporary folder, runs replicas of many rooms
through the recorder, plants one fault, and kills a node on the way. It prints the
verdict beside what was planted, and cleans up. It exits 0 if the two are the same.`,
		Example: `  splitpoint demo
  splitpoint demo --kind order --seed 7`,
		Args: cobra.NoArgs,
	}
	kind := cmd.Flags().String("kind", string(sim.Misapplied), fmt.Sprint("the `KIND` of fault, one of ", sim.Kinds))
	seed := cmd.Flags().Uint64("seed", 0, "the seed of the rooms and the fault (default any)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") {
			*seed = rand.Uint64N(1_000_000)
		}
		run := simulation{speed: 1}
		if err := run.open(demoConfig(sim.Kind(*kind), *seed), demoRooms); err != nil {
			return usageError{err}
		}
		dir, err := os.MkdirTemp("", "splitpoint-demo-")
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), demoTimeout)
		defer cancel()
		app.narrate("Starting three capture nodes, each its own process (seed %d)", *seed)
		return errors.Join(app.demo(ctx, dir, &run), os.RemoveAll(dir))
	}
	return cmd
}

// demoConfig plants the fault in the busiest room, on a counter, where no later write hides it.
func demoConfig(kind sim.Kind, seed uint64) sim.Config {
	dice := rand.New(rand.NewPCG(seed, 0))
	fault := sim.Fault{Kind: kind, Event: 1000 + dice.Uint64N(5000), Replicas: []int{dice.IntN(3)}, Key: "k4", Add: true}
	if kind == sim.Order {
		fault.Key = "title"
	}
	return sim.Config{
		Room: "doc", Seed: seed, Events: demoEvents, Rate: demoRate, Start: time.Now(),
		Origins: 30, Keys: 200, Batches: 0.02, Repeats: 0.001, Faults: []sim.Fault{fault},
	}
}

func (app *App) narrate(format string, args ...any) { fmt.Fprintf(app.Stderr, format+"\n", args...) }

func (app *App) demo(ctx context.Context, dir string, run *simulation) error {
	cluster, err := launch.Start(ctx, launch.Options{Dir: dir, Nodes: 3})
	if err != nil {
		return err
	}
	defer cluster.Stop()

	app.narrate("Recording %d rooms on three replicas each, at %s a second", demoRooms, render.Count(demoRate, "event"))
	victim := cluster.Nodes[0]
	run.progress = func(events uint64) {
		if events > demoEvents/2 && victim.Pid() != 0 {
			app.narrate("Killing %s with SIGKILL, halfway through", victim.Name)
			victim.Kill()
		}
	}
	from := &sourceFlags{cluster: cluster.File}
	if err := run.record(ctx, from, filepath.Join(dir, "spool")); err != nil {
		return err
	}

	app.narrate("All is saved. Asking the two nodes that are left for a verdict on every room\n")
	src, err := openSource(ctx, from)
	if err != nil {
		return err
	}
	defer src.Close()
	var faulty *report.Report
	for i, room := range run.rooms {
		r, err := verdict.Bisect(ctx, src, verdict.Query{Room: room.Name(), Reducer: kv.Reducer{}})
		switch {
		case err != nil:
			return err
		case i == 0:
			faulty = r
		case r.Outcome != report.Agree:
			return errors.Join((&render.Verdict{Report: r}).Text(app.Stdout), fmt.Errorf("room %s is healthy, but the verdict is %s", room.Name(), r.Outcome))
		}
	}
	if err := (&render.Verdict{Report: faulty}).Text(app.Stdout); err != nil {
		return err
	}
	return app.compareWithTruth(faulty.Culprit, run.rooms[0].Truth().Splits[0])
}

func (app *App) compareWithTruth(found *report.Culprit, planted *sim.Split) error {
	if found == nil {
		return fmt.Errorf("the debugger missed the %s fault at event %d", planted.Kind, planted.Event)
	}
	want := report.Culprit{Kind: report.Kind(planted.Kind), ID: planted.ID, With: planted.With, Keys: planted.Keys, Between: planted.Between}
	if planted.Kind != sim.Content { // nothing says which of two payloads is the true one
		want.Replica = planted.Replica
	}
	fmt.Fprintf(app.Stdout, "\nplanted: %s\nfound:   %s\n", summarize(&want), summarize(found))
	if summarize(&want) != summarize(found) {
		return errors.New("the verdict is not what was planted")
	}
	_, err := fmt.Fprintf(app.Stdout, "The debugger named the planted fault, and the other %d rooms agree.\n", demoRooms-1)
	return err
}

func summarize(c *report.Culprit) string {
	text := string(c.Kind)
	switch {
	case c.ID != nil && c.With != nil:
		pair := []string{c.ID.String(), c.With.String()}
		text += fmt.Sprintf(" of events %s and %s", slices.Min(pair), slices.Max(pair))
	case c.ID != nil:
		text += " event " + c.ID.String()
	case c.Between != nil:
		text += fmt.Sprintf(" between positions %d and %d", c.Between[0], c.Between[1])
	}
	if c.Replica != "" {
		text += " on replica " + c.Replica
	}
	return fmt.Sprintf("%s, keys %q", text, c.Keys)
}
