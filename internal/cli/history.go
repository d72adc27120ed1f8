package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

func newHistory(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history ROOM [REPLICA...] --key KEY",
		Short: "Print one key's changes on all replicas, side by side",
		Long: `History prints the events that touched a key, and all restores and checks, with
a column for each replica in its own order. A cell has the position and the value
after it. ~ marks unequal values, ! a drift, and > the first difference that
being behind doesn't explain. It needs no reducer, and gives no verdict.

If records are missing it prints the rest, names the ranges, and exits 3.`,
		Example: `  splitpoint history doc-42 --key likes
  splitpoint history doc-42 a b --key likes --since b:1000 --json`,
		Args: cobra.MinimumNArgs(1),
	}
	h := &historyFlags{app: app}
	from := addSourceFlags(cmd)
	keys := cmd.Flags().StringArray("key", nil, "the `KEY` to follow; * in a room of whole states")
	cmd.Flags().BoolVar(&h.asJSON, "json", false, "print a line of JSON for each row, with the values in full")
	addBoundFlags(cmd, &h.query.Since, &h.query.Until)
	completeNames(cmd, from, math.MaxInt)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(*keys) != 1 {
			return usagef("give --key once")
		}
		h.query.Key, h.query.Replicas = (*keys)[0], args[1:]
		return from.with(cmd.Context(), func(src source.Source) error { return h.history(cmd.Context(), src, args[0]) })
	}
	return cmd
}

type historyFlags struct {
	app    *App
	query  inspect.KeyQuery
	asJSON bool
}

// historySummary is what one try has to say after its rows.
type historySummary struct {
	notes           []string
	keySeen         bool
	firstDifference string
}

func (h *historyFlags) history(ctx context.Context, src source.Source, name string) error {
	bar := h.app.startQuietProgress("history")
	h.query.Progress = bar.Update
	var summary historySummary
	err := inspect.Read(ctx, src, name, func(v *scope.View, room *timeline.Room) error {
		summary = historySummary{}
		return h.app.buffered(func(out *bufio.Writer) error { return h.print(out, v, room, &summary) })
	})
	bar.Stop()
	h.app.printNotes(summary.notes)
	switch {
	case summary.firstDifference != "":
		fmt.Fprintln(h.app.Stderr, summary.firstDifference)
	case err != nil:
	case summary.keySeen:
		fmt.Fprintln(h.app.Stderr, "no row is marked as a first difference; only bisect can say that the replicas agree")
	default:
		fmt.Fprintf(h.app.Stderr, "no record in the range has the key %s\n", render.Name(h.query.Key))
	}
	return err
}

func (h *historyFlags) print(out *bufio.Writer, v *scope.View, room *timeline.Room, summary *historySummary) error {
	if _, err := ask.FindLogs(room, h.query.Replicas...); err != nil {
		return err
	}
	list, err := inspect.ListKey(room, h.query)
	if err != nil {
		return err
	}
	summary.notes = list.Notes
	table := render.KeyTable{Out: out}
	err = list.Walk(func(row *inspect.KeyRow) error {
		v.Commit()
		for _, cell := range row.Cells {
			summary.keySeen = summary.keySeen || row.HasEvent() || len(cell.After) > 0
		}
		if row.First != nil {
			summary.firstDifference = render.FirstDifference(row)
		}
		if h.asJSON {
			return render.KeyRowJSON(out, row)
		}
		return table.Add(row)
	})
	return cmp.Or(table.Flush(), err)
}
