package command

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/render"
	"example.com/splitpoint/internal/verdict"
	"example.com/splitpoint/reducer"
)

// bisectCall is one run of bisect.
type bisectCall struct {
	app     *App
	from    *sourceFlags
	reducer *reducerFlags
	query   verdict.Query
	json    bool
}

func newBisect(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bisect ROOM [REPLICA...]",
		Short: "Name the earliest event at which a room's replicas split",
		Args:  cobra.MinimumNArgs(1),
	}
	b := &bisectCall{app: app, from: addSourceFlags(cmd), reducer: addReducerFlags(cmd, app)}
	addBoundFlags(cmd, &b.query.Since, &b.query.Until)
	flags := cmd.Flags()
	flags.BoolVar(&b.json, "json", false, "print the report as one line of JSON")
	flags.BoolVar(&b.query.Exhaustive, "exhaustive", false, "cross-check: ignore the sweeper's work and replay every event")
	flags.BoolVar(&b.query.Quick, "quick", false, "only bisect: finds a split that lasts, which may not be the earliest")
	cmd.MarkFlagsMutuallyExclusive("exhaustive", "quick")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b.query.Room, b.query.Replicas = args[0], args[1:]
		return b.run(cmd.Context())
	}
	return cmd
}

func (b *bisectCall) run(ctx context.Context) error {
	src, err := openSource(ctx, b.from)
	if err != nil {
		return err
	}
	defer src.Close()
	var v render.Verdict
	err = b.reducer.with(ctx, func(r reducer.Reducer) (err error) {
		bar := b.app.startProgress("examining")
		defer bar.Stop()
		b.query.Reducer, b.query.Progress = r, bar.Update
		v.Report, err = verdict.Bisect(ctx, src, b.query)
		return err
	})
	if err != nil {
		return err
	}
	if b.json {
		err = render.JSON(b.app.Stdout, &v)
	} else {
		err = v.Text(b.app.Stdout)
	}
	if err != nil {
		return err
	}
	return map[verdict.Outcome]exitStatus{verdict.Agree: exitOK, verdict.Split: exitSplit, verdict.Refused: exitRefused}[v.Outcome]
}
