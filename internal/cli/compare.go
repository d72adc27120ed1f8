package cli

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

func newCompare(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare [PREFIX]",
		Short: "Replay every room's history, and list those that the reducer doesn't reproduce",
		Long: `Compare replays each recorded event from the values that its replica held, in all
rooms or those whose names start with PREFIX. It doesn't matter whether the
replicas agree. With a mended build that finds every room which a bug has damaged.
With a candidate build it shows, before the deploy, what that would do otherwise.

It prints a line a room. It exits 1 if any differs, or else 3 if any is refused,
if some may be unlisted, or if no event was compared.`,
		Example: `  splitpoint compare doc- --reducer-cmd ./mended --since 2026-03-01T00:00:00Z
  splitpoint compare --build v1.9 --json | jq -r 'select(.outcome == "differs").room'
  splitpoint compare --local doc-42.split --reducer-cmd ./candidate`,
		Args: cobra.MaximumNArgs(1),
	}
	c := &compareCall{app: app, outcomes: map[compare.Outcome]int{}}
	from, reducers := addSourceFlags(cmd), addReducerFlags(cmd, app)
	reducers.copies = runtime.GOMAXPROCS(0)
	addBoundFlags(cmd, &c.query.Since, &c.query.Until)
	cmd.Flags().StringVar(&c.query.Build, "build", "", "replay only the events that build `B` applied")
	cmd.Flags().BoolVar(&c.asJSON, "json", false, "print a line of JSON for each room")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if c.query.Prefix = strings.Join(args, ""); c.query.Build == "" && cmd.Flags().Changed("build") {
			return usagef("--build is empty")
		}
		began := time.Now()
		err := reducers.with(cmd.Context(), func(r reducer.Reducer) error {
			c.query.Reducer = r
			return from.with(cmd.Context(), func(src source.Source) error { return c.compare(cmd.Context(), src) })
		})
		if err != nil {
			return err
		}
		return c.sumUp(time.Since(began))
	}
	return cmd
}

type compareCall struct {
	app    *App
	query  compare.Query
	asJSON bool

	outcomes map[compare.Outcome]int
	work     compare.Work
}

func (c *compareCall) compare(ctx context.Context, src source.Source) (err error) {
	bar := c.app.startProgress("comparing")
	defer bar.Stop()
	c.query.Progress = bar.Update
	c.work, err = compare.Rooms(ctx, src, c.query, func(r compare.Result) error {
		c.outcomes[r.Outcome]++
		return bar.Aside(func() error {
			if c.asJSON {
				return render.JSON(c.app.Stdout, r)
			}
			_, err := fmt.Fprintln(c.app.Stdout, describeComparison(r))
			return err
		})
	})
	return err
}

func describeComparison(r compare.Result) string {
	line := fmt.Sprintf("room %s: %s", render.Name(r.Room), r.Outcome)
	switch r.Outcome {
	case compare.Refused:
		return line + ": " + render.Line(r.Detail)
	case compare.Reproduced:
		if r.Empty {
			line += ", with no event to compare"
		}
		return line
	}
	line += fmt.Sprintf(": first at event %s, position %d of %s, build %s", render.Name(r.First.String()), r.Pos, render.Name(r.Replica), render.Name(r.Build))
	if len(r.Keys) > 0 {
		line += ", in " + render.Line(strings.Join(r.Keys, ", "))
	}
	if r.Nondeterministic {
		line += "; " + replay.ErrVaries.Error()
	}
	if r.Detail != "" {
		line += "; or earlier, since " + render.Line(r.Detail)
	}
	return line
}

func (c *compareCall) sumUp(took time.Duration) error {
	reproduced, differing, refused := c.outcomes[compare.Reproduced], c.outcomes[compare.Differs], c.outcomes[compare.Refused]
	fmt.Fprintf(c.app.Stderr, "%s: %d reproduced, %d not, %d refused. %s took %s, in %v.\n", render.Count(reproduced+differing+refused, "room"),
		reproduced, differing, refused, render.Count(c.work.Records, "record"), render.Count(c.work.Replays, "replay"), took.Round(time.Millisecond))
	if c.work.Unlisted != nil {
		c.app.printNotes([]string{"there may be more rooms, which count as refused: " + c.work.Unlisted.Error()})
	}
	if c.work.Records == 0 {
		c.app.printNotes([]string{"no event was compared, so this says nothing of the reducer: check the prefix, the build and the bounds"})
	}
	switch {
	case differing > 0:
		return exitSplit
	case refused > 0 || c.work.Unlisted != nil || c.work.Records == 0:
		return exitRefused
	}
	return nil
}
