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
)

// splitsRows is how much of each list is shown without --all.
const splitsRows = 20

func newSplits(app *App) *cobra.Command {
	var asJSON, all bool
	cmd := &cobra.Command{
		Use:   "splits [ROOM]",
		Short: "List the splits that the sweepers have found, by cause",
		Long: `Splits groups the splits by kind, builds and the shape of the event's payload or of a
drift's changed paths, with the servers at fault and a room to start from. It says
which tags all the wrong replicas of a group share, such as arch=arm64. Then it
lists the newest splits, the replicas that have been behind for minutes, and the
rooms that can't be swept.
A suspect that is posted has a row of the kind suspect, and in JSON is under "suspects".
Splits that 'splitpoint expect' explains come last, one for each room and expectation.
With ROOM it lists the first split of each of that room's incidents, earliest first.
A proved incident stays listed for 90 days, without its keys once its records expire.

An entry is a lead: 'splitpoint bisect ROOM' proves it. Splits exits 0 whether or
not it lists any, and 3 if no sweeper is at work, since the list then says nothing
of the other rooms.`,
		Example: `  splitpoint splits --cluster ./cluster/cluster.json
  splitpoint splits doc-42
  splitpoint splits --build v1.9 --since 24h --unhealed
  splitpoint splits --json | jq -r '.splits[].room' | sort -u`,
		Args: cobra.MaximumNArgs(1),
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print everything, and the sweepers' state, as JSON")
	cmd.Flags().BoolVar(&all, "all", false, fmt.Sprintf("print whole lists, and not only %d rows of each", splitsRows))
	var filter sweep.Filter
	for _, field := range filter.Fields() {
		if field.IsSwitch {
			cmd.Flags().BoolFunc(field.Name, field.Usage, field.Set)
		} else {
			cmd.Flags().Func(field.Name, field.Usage, field.Set)
		}
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer nodes.Close()
		var room string
		if len(args) > 0 {
			room = args[0]
			if err := checkKnownRoom(cmd.Context(), nodes, room); err != nil { // a slip of the name must not pass for a healthy room
				return fmt.Errorf("room %q: %w", room, err)
			}
		}
		summary, err := sweep.NewAnnals(nodes).Survey(cmd.Context(), room)
		if err != nil {
			return err
		}
		summary = filter.Apply(summary)
		if asJSON {
			err = render.JSON(app.Stdout, summary)
		} else {
			err = printSplits(app.Stdout, summary.WithSuspects(room == ""), all || room != "", room == "")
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
		printTable(out, "SPLITS\tROOMS\tKIND\tBUILDS\tPAYLOAD OR PATHS\tSERVERS\tFIRST FOUND\tSTART FROM", summary.Groups, func(g sweep.Group) []string {
			return []string{comma(g.Splits), comma(g.Rooms), g.KindText(g.Kind), g.BuildsText(), shapeCell(g.Cause), g.ServersText(), timeCell(g.First), nameCell(g.Room)}
		})
		tagged := slices.DeleteFunc(slices.Clone(summary.Groups), func(g sweep.Group) bool { return len(g.Tags) == 0 })
		printTable(out, "ALL THE WRONG REPLICAS SHARE\tSPLITS\tKIND\tSTART FROM", tagged, func(g sweep.Group) []string {
			return []string{g.TagsText(), comma(g.Splits), g.KindText(g.Kind), nameCell(g.Room)}
		})
	}
	printTable(out, "ROOM\tKIND\tEVENT\tREPLICA\tFOUND\tHEALED\tBUILDS\tPAYLOAD OR PATHS\tSOUND AT\tKEYS", summary.Splits, func(f sweep.Finding) []string {
		return []string{nameCell(f.Room), f.KindText(f.Kind), nameCell(f.ID), nameCell(f.Replica), timeCell(f.Found), f.Healed.String(), f.BuildsText(), shapeCell(f.Cause), soundCell(f), f.KeysText()}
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
func shapeCell(c sweep.Cause) string { return cmp.Or(c.ShapeText(), "-") }
func timeCell(t time.Time) string    { return t.UTC().Format(time.RFC3339) }

func soundCell(f sweep.Finding) string {
	if f.LastSoundCheck == nil {
		return "-"
	}
	return fmt.Sprint(f.LastSoundCheck.Pos)
}

// explainSweepers says how far the list can be trusted.
func (app *App) explainSweepers(summary sweep.Summary) error {
	if len(summary.Sweepers) > 0 {
		slowest := slices.MaxFunc(summary.Sweepers, func(a, b sweep.Status) int { return cmp.Compare(a.Lag, b.Lag) })
		expected := ""
		if count := summary.CountExpected(); count > 0 {
			expected = fmt.Sprintf(", %s of them expected", comma(count))
		}
		if len(summary.Suspects) > 0 {
			expected += ", and " + render.Count(len(summary.Suspects), "suspect")
		}
		fmt.Fprintf(app.Stderr, "%s in %s%s; %s at work, %v behind.\n", render.Count(len(summary.Splits), "split"),
			render.Count(summary.CountRooms(), "room"), expected, render.Count(len(summary.Sweepers), "sweeper"), slowest.Lag.Round(time.Second))
	}
	for _, caveat := range summary.Caveats() {
		fmt.Fprintln(app.Stderr, caveat)
	}
	if len(summary.Sweepers) == 0 {
		return exitRefused
	}
	return nil
}
