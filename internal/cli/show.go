package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
)

func newShow(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show ROOM EVENT",
		Short: "Print an event, with its parents and its outcome on each replica",
		Long: `Show finds an event by its id on every replica, prints what it did there, and
says where the reducer gives something else. --json has long values in full.`,
		Example: "  splitpoint show doc-42 a:4",
		Args:    cobra.ExactArgs(2),
	}
	from, reducers := addSourceFlags(cmd), addReducerFlags(cmd, app)
	asJSON := cmd.Flags().Bool("json", false, "print one line of JSON")
	completeNames(cmd, from, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := history.ParseID(args[1])
		if err != nil {
			return usageError{err}
		}
		var event *inspect.Event
		err = withAsker(cmd.Context(), from, reducers, func(ctx context.Context, asker *ask.Asker) (err error) {
			event, err = asker.Event(ctx, args[0], id)
			return err
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return render.JSON(app.Stdout, event)
		}
		return render.Event(app.Stdout, event)
	}
	return cmd
}
