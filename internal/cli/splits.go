package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/sweep"
)

func newSplits(app *App) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "splits",
		Short: "List the rooms in which the sweepers have found a split",
		Long: `Splits lists each split room with its earliest known split, newest first. An entry
is a lead: 'splitpoint bisect ROOM' proves it.

It exits 0 whether or not it lists any, and 3 if no sweeper is at work, since
the list then says nothing of the other rooms.`,
		Example: `  splitpoint splits --cluster ./cluster/cluster.json
  splitpoint splits --json | jq -r '.splits[].room'`,
		Args: cobra.NoArgs,
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the splits and the sweepers' state as JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		nodes, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer nodes.Close()
		summary, err := sweep.Survey(cmd.Context(), nodes.Wire())
		if err != nil {
			return err
		}
		if asJSON {
			err = render.JSON(app.Stdout, summary)
		} else {
			err = app.printSplits(summary.Splits)
		}
		if err != nil {
			return err
		}
		return app.explainSweepers(summary)
	}
	return cmd
}

func (app *App) printSplits(splits []sweep.Finding) error {
	if len(splits) == 0 {
		return nil
	}
	table := render.Table(app.Stdout)
	fmt.Fprintln(table, "ROOM\tKIND\tEVENT\tREPLICA\tFOUND\tKEYS")
	for _, f := range splits {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", render.Name(f.Room), render.Name(string(f.Kind)),
			render.Name(cmp.Or(f.ID, "-")), render.Name(cmp.Or(f.Replica, "-")), f.Found.UTC().Format(time.RFC3339), render.Names(f.Keys))
	}
	return table.Flush()
}

// explainSweepers says how far the list can be trusted.
func (app *App) explainSweepers(summary sweep.Summary) error {
	if len(summary.Sweepers) == 0 {
		fmt.Fprintln(app.Stderr, "No sweeper is at work, so rooms may have split unnoticed. Start one with 'splitpoint sweeper'.")
		return exitRefused
	}
	var all sweep.Status
	for _, s := range summary.Sweepers {
		all.Lag, all.Failing, all.Starting = max(all.Lag, s.Lag), all.Failing+s.Failing, all.Starting || s.Starting
	}
	fmt.Fprintf(app.Stderr, "%s split; %s at work, %v behind.\n",
		render.Count(len(summary.Splits), "room"), render.Count(len(summary.Sweepers), "sweeper"), all.Lag.Round(time.Second))
	if all.Starting {
		fmt.Fprintln(app.Stderr, "The list may be incomplete: a sweeper has taken rooms over, and is still going through them.")
	}
	if all.Failing > 0 {
		fmt.Fprintf(app.Stderr, "The list leaves out %s that can't be swept: the sweepers' logs say why.\n", render.Count(all.Failing, "room"))
	}
	return nil
}
