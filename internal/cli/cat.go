package cli

import (
	"bufio"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
)

func newCat(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat ROOM REPLICA",
		Short: "Print what is saved of one replica, a line a record",
		Long: `Cat prints a replica's saved records in position order, as history lines with
the recorded state hash. If any are missing it prints the rest, names the
ranges, and exits 3.`,
		Example: `  splitpoint cat doc-42 b --since b:1000 --until b:1020
  splitpoint cat doc-42 b | jq -c 'select(.after | has("likes"))'`,
	}
	listing := addListingFlags(cmd, app)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return listing.from.with(cmd.Context(), func(src source.Source) error { return listing.cat(cmd.Context(), src, args[0], args[1]) })
	}
	return cmd
}

// listing is what cat and replay share: a line for each record in a range of one log.
type listing struct {
	app          *App
	name         string
	from         *sourceFlags
	since, until source.Bound
}

func addListingFlags(cmd *cobra.Command, app *App) *listing {
	l := &listing{app: app, name: cmd.Name(), from: addSourceFlags(cmd)}
	cmd.Args = cobra.ExactArgs(2)
	addBoundFlags(cmd, &l.since, &l.until)
	completeNames(cmd, l.from, 2)
	return l
}

func (l *listing) cat(ctx context.Context, src source.Source, room, replica string) error {
	return l.print(ctx, src, room, replica, true, inspect.Walk, func(line []byte, e *timeline.Entry, state history.StateHash) []byte {
		return lines.Append(line, room, replica, e.Record, &state)
	})
}

// print walks the range's records. Replay stops at the first that is missing, and cat goes on.
func (l *listing) print(ctx context.Context, src source.Source, name, replica string, pastMissing bool,
	walk func(log *timeline.Log, from, to history.Pos, visit inspect.Visit) error,
	format func(line []byte, e *timeline.Entry, state history.StateHash) []byte,
) error {
	var notes []string // held back until it is known which try is the last
	printNotes := func() {
		l.app.printNotes(notes)
		notes = nil
	}
	defer printNotes()
	bar := l.app.startQuietProgress(l.name)
	defer bar.Stop()
	return inspect.Read(ctx, src, name, func(v *scope.View, room *timeline.Room) error {
		notes = nil
		if _, err := ask.FindLogs(room, replica); err != nil {
			return err
		}
		list, err := inspect.List(room, replica, l.since, l.until)
		if err != nil {
			return err
		}
		notes = list.Notes
		return l.app.buffered(func(out *bufio.Writer) error {
			var line []byte
			return list.Walk(pastMissing, walk, func(e *timeline.Entry, state history.StateHash) error {
				v.Commit()
				printNotes()
				if e.Pos%4096 == 0 {
					bar.Update(int64(e.Pos-list.From), int64(list.To-list.From))
				}
				line = format(line[:0], e, state)
				return render.WriteLine(out, line)
			})
		})
	})
}

func (app *App) printNotes(notes []string) {
	for _, note := range notes {
		fmt.Fprintln(app.Stderr, "note:", render.Line(note))
	}
}
