package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/source"
)

func newDiff(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "diff ROOM REPLICA REPLICA",
		Short: "Print the keys on which two replicas differ at a matching cut",
		Long: `Diff brings two replicas to the same events, all that they share or those up to
--at, and prints the keys that differ. A replica that is only behind shows no
difference. It exits 1 if any key differs.`,
		Example: `  splitpoint diff doc-42 a b
  splitpoint diff doc-42 a b --at b:7 --key likes`,
		Args: cobra.ExactArgs(3),
	}
	states := addStateFlags(cmd, app)
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each key, with the values in full")
	cmd.Flags().BoolVar(&states.query.Quick, "quick", false, "stop once the keys found account for the difference in the state hashes")
	completeNames(cmd, states.from, 3)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[1] == args[2] {
			return usagef("name two different replicas")
		}
		return states.from.with(cmd.Context(), func(src source.Source) error { return states.diff(cmd.Context(), src, args, *asJSON) })
	}
	return cmd
}

func (s *stateFlags) diff(ctx context.Context, src source.Source, args []string, asJSON bool) error {
	found, points, err := readAtCut(ctx, s, src, args, func(points []*inspect.Point) ([]inspect.Difference, error) {
		return inspect.Diff(points[0], points[1], s.query)
	})
	if err == nil && len(found) > 0 {
		err = exitSplit
	} else if err == nil {
		fmt.Fprintln(s.app.Stderr, render.SameKeys(points[0], points[1], s.query))
	}
	return cmp.Or(s.app.buffered(func(out *bufio.Writer) error {
		for _, d := range found {
			if err := printDifference(out, args[1], args[2], d, asJSON); err != nil {
				return err
			}
		}
		return nil
	}), err)
}

// differencesShown is how many places inside one key are named.
const differencesShown = 12

func printDifference(out *bufio.Writer, a, b string, d inspect.Difference, asJSON bool) error {
	if asJSON {
		return render.JSON(out, map[string]any{"key": d.Key, "values": map[string]json.RawMessage{a: d.Values[0], b: d.Values[1]}})
	}
	x, y := render.Contrast(d.Values[0], d.Values[1], render.TextWidth)
	table := render.Table(out)
	fmt.Fprintf(table, "key %s\n  %s\t%s\n  %s\t%s\n", render.Name(d.Key), render.Name(a), x, render.Name(b), y)
	inside, more := jsondiff.Differences(d.Key, d.Contents[0], d.Contents[1], differencesShown)
	for _, place := range inside {
		fmt.Fprintf(table, "  %s\n", render.Difference(place, "on "+render.Name(a), "on "+render.Name(b), render.TextWidth))
	}
	if more {
		fmt.Fprintln(table, "  and there are more")
	}
	return table.Flush()
}
