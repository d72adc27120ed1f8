package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
)

// splitsRows is how much of each list is shown without --all.
const splitsRows = 20

func newSplits(app *App) *cobra.Command {
	var asJSON, all bool
	cmd := &cobra.Command{
		Use:   "splits [ROOM]",
		Short: "List the splits that the sweepers have found, by cause",
		Long: `Splits groups the splits by kind, builds and the shape of the event's payload, with
the servers at fault and a room to start from. Then it lists the newest splits, the
replicas that have been behind for minutes, and the rooms that can't be swept.
With ROOM it lists the first split of each of that room's incidents, earliest first.

An entry is a lead: 'splitpoint bisect ROOM' proves it. Splits exits 0 whether or
not it lists any, and 3 if no sweeper is at work, since the list then says nothing
of the other rooms.`,
		Example: `  splitpoint splits --cluster ./cluster/cluster.json
  splitpoint splits doc-42
  splitpoint splits --json | jq -r '.splits[].room' | sort -u`,
		Args: cobra.MaximumNArgs(1),
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything, and the sweepers' state, as JSON")
	cmd.Flags().BoolVar(&all, "all", false, fmt.Sprintf("print whole lists, and not only %d rows of each", splitsRows))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer nodes.Close()
		var room string
		if len(args) > 0 {
			room = args[0]
			if _, err := nodes.Head(cmd.Context(), room); err != nil { // a slip of the name must not pass for a healthy room
				return fmt.Errorf("room %q: %w", room, err)
			}
		}
		summary, err := sweep.Survey(cmd.Context(), nodes.Wire(), room)
		if err != nil {
			return err
		}
		if asJSON {
			err = render.JSON(app.Stdout, summary)
		} else {
			err = printSplits(app.Stdout, summary, all || room != "", room == "")
		}
		if err != nil {
			return err
		}
		return app.explainSweepers(summary)
	}
	return cmd
}

func printSplits(w io.Writer, summary sweep.Summary, all, grouped bool) error {
	out := &tables{Writer: bufio.NewWriter(w), all: all}
	if grouped {
		printTable(out, "SPLITS\tROOMS\tKIND\tBUILDS\tPAYLOAD\tSERVERS\tFIRST FOUND\tSTART FROM", summary.Groups, func(g sweep.Group) []string {
			return []string{comma(g.Splits), comma(g.Rooms), render.Kind(g.Kind, g.Readings), buildsCell(g.Cause), shapeCell(g.Cause), serversCell(g.Servers), timeCell(g.First), nameCell(g.Room)}
		})
	}
	printTable(out, "ROOM\tKIND\tEVENT\tREPLICA\tFOUND\tHEALED\tBUILDS\tPAYLOAD\tKEYS", summary.Splits, func(f sweep.Finding) []string {
		return []string{nameCell(f.Room), render.Kind(f.Kind, f.Readings), nameCell(f.ID), nameCell(f.Replica), timeCell(f.Found), f.Healed.String(), buildsCell(f.Cause), shapeCell(f.Cause), keysCell(f)}
	})
	printTable(out, "ROOM\tREPLICA BEHIND\tEVENTS\tFIRST\tSINCE", summary.Behind, func(l sweep.Laggard) []string {
		return []string{nameCell(l.Room), nameCell(l.Replica), comma(int(l.Events)), nameCell(l.First), timeCell(l.Since)}
	})
	printTable(out, "ROOM WITH ANOTHER REDUCER", summary.WrongReducer, func(room string) []string { return []string{nameCell(room)} })
	printTable(out, "ROOM\tWHY IT CAN'T BE SWEPT", summary.Failing, func(f sweep.Failure) []string { return []string{nameCell(f.Room), render.Line(f.Error)} })
	return out.Flush()
}

// tables prints one after another. Its Flush returns the first error.
type tables struct {
	*bufio.Writer
	all, begun bool
}

func printTable[T any](out *tables, headings string, items []T, cells func(T) []string) {
	if len(items) == 0 {
		return
	}
	if out.begun {
		fmt.Fprintln(out)
	}
	out.begun = true
	shown, table := items, render.Table(out)
	if !out.all {
		shown = items[:min(len(items), splitsRows)]
	}
	fmt.Fprintln(table, headings)
	for _, item := range shown {
		fmt.Fprintln(table, strings.Join(cells(item), "\t"))
	}
	_ = table.Flush()
	if len(shown) < len(items) {
		fmt.Fprintf(out, "and %s more: --all lists them\n", comma(len(items)-len(shown)))
	}
}

func comma(n int) string             { return humanize.Comma(int64(n)) }
func nameCell(name string) string    { return render.Name(cmp.Or(name, "-")) }
func shapeCell(c sweep.Cause) string { return render.Line(cmp.Or(c.Payload, "-")) }
func timeCell(t time.Time) string    { return t.UTC().Format(time.RFC3339) }

func keysCell(f sweep.Finding) string {
	if f.ShownBy == verdict.ByOwnHash {
		return "(only own hashes differ)"
	}
	return render.Names(f.Keys)
}

// buildsCell puts the build at fault first.
func buildsCell(c sweep.Cause) string {
	others := render.Names(slices.DeleteFunc(slices.Clone(c.Builds), func(build string) bool { return build == c.Build }))
	if c.Build == "" {
		return cmp.Or(others, "-")
	} else if others == "" {
		return render.Name(c.Build)
	}
	return render.Name(c.Build) + " against " + others
}

func serversCell(servers []sweep.Server) string {
	const most = 3
	var cells []string
	for _, s := range servers[:min(len(servers), most)] {
		cells = append(cells, fmt.Sprintf("%s (%s)", nameCell(s.Replica), comma(s.Splits)))
	}
	if len(servers) > most {
		cells = append(cells, comma(len(servers)-most)+" more")
	}
	return strings.Join(cells, ", ")
}

// explainSweepers says how far the list can be trusted.
func (app *App) explainSweepers(summary sweep.Summary) error {
	if len(summary.Sweepers) == 0 {
		fmt.Fprintln(app.Stderr, "No sweeper is at work, so rooms may have split unnoticed. Start one with 'splitpoint sweeper'.")
		return exitRefused
	}
	var all sweep.Status
	for _, s := range summary.Sweepers {
		all.Lag, all.Starting, all.Stalled = max(all.Lag, s.Lag), all.Starting || s.Starting, all.Stalled || s.Stalled
		all.Failing, all.Unposted = all.Failing+s.Failing, all.Unposted+s.Unposted
	}
	rooms := map[string]bool{}
	for _, f := range summary.Splits {
		rooms[f.Room] = true
	}
	fmt.Fprintf(app.Stderr, "%s in %s; %s at work, %v behind.\n", render.Count(len(summary.Splits), "split"),
		render.Count(len(rooms), "room"), render.Count(len(summary.Sweepers), "sweeper"), all.Lag.Round(time.Second))
	if unlisted := sweep.CountUnlisted(summary.Splits); unlisted > 0 {
		fmt.Fprintf(app.Stderr, "The list leaves out %s, since it has at most %d of a room.\n", render.Count(unlisted, "more split"), verdict.ListedSplits)
	}
	if all.Starting {
		fmt.Fprintln(app.Stderr, "The list may be incomplete: a sweeper has taken rooms over, and is still going through them.")
	}
	if all.Stalled {
		fmt.Fprintln(app.Stderr, "The list is out of date: a sweeper is overloaded, or its reducer hangs.")
	}
	if failing := max(all.Failing, len(summary.Failing)); failing > 0 {
		fmt.Fprintf(app.Stderr, "The list may lack splits of %s that can't be swept: 'splitpoint bisect ROOM' says more.\n", render.Count(failing, "room"))
	}
	if len(summary.WrongReducer) > 0 {
		fmt.Fprintf(app.Stderr, "The sweepers have the wrong reducer for %s, and list only the splits that the records show there. See --reducer-cmd and --room-cmd.\n",
			render.Count(len(summary.WrongReducer), "room"))
	}
	if all.Unposted > 0 {
		fmt.Fprintf(app.Stderr, "The webhook has yet to take %s.\n", render.Count(all.Unposted, "split"))
	}
	return nil
}
