package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/rebuild"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
)

func newRebuild(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebuild ROOM REPLICA",
		Short: "Print the state that a replica should have, for your product to load",
		Long: `Rebuild applies the events of a replica's lineage again, with this reducer and a
state of its own, and through every restore on the way. It prints the result as
a restore, with the cut of the events that it holds.

It begins at the lineage's start or, with --since, takes the state there to be
sound. It prints no state, and exits 3, across a gap, an event whose replay is
unknown, or values that no record gives.`,
		Example: `  splitpoint rebuild doc-42 b --reducer-cmd ./mended > doc-42.json
  splitpoint rebuild doc-42 b --since b:1200 | jq .restore.state`,
		Args: cobra.ExactArgs(2),
	}
	var query rebuild.Query
	from, reducers := addSourceFlags(cmd), addReducerFlags(cmd, app)
	cmd.Flags().Var((*boundFlag)(&query.Since), "since", "apply the events from `P` on, an RFC 3339 time or REPLICA:POS")
	completeNames(cmd, from, 2)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var rebuilt *rebuild.Result
		err := reducers.replaying(cmd.Context(), func(r *replay.Replayer) error {
			defer r.Close()
			query.Room, query.Replica, query.Replayer = args[0], args[1], r
			return from.with(cmd.Context(), func(src source.Source) (err error) {
				rebuilt, err = app.rebuild(cmd.Context(), src, query)
				return err
			})
		})
		if err != nil {
			return err
		}
		app.printNotes(rebuilt.Notes)
		fmt.Fprintln(app.Stderr, describeRebuilding(rebuilt))
		return render.WriteLine(app.Stdout, lines.AppendRestore(nil, rebuilt.Restore))
	}
	return cmd
}

func (app *App) rebuild(ctx context.Context, src source.Source, query rebuild.Query) (*rebuild.Result, error) {
	bar := app.startProgress("rebuilding")
	defer bar.Stop()
	query.Progress = bar.Update
	return rebuild.Replica(ctx, src, query)
}

func describeRebuilding(r *rebuild.Result) string {
	outcome := "each came out as recorded"
	if r.Departs != nil {
		outcome = "the first to come out otherwise than recorded is " + render.Name(r.Departs.String())
	}
	return fmt.Sprintf("applied %s, after position %d of %s and through position %d of %s: %s",
		render.Count(r.Events, "event"), r.From.Pos, render.Name(r.From.Replica), r.Through.Pos, render.Name(r.Through.Replica), outcome)
}
