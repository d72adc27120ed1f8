package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// What state and diff share:
//
// Both read backwards until the keys that they have met add up to the state hash, so their time depends on
// the oldest write that is still visible, and their memory on the state. Past a check whose hash alone shows
// a drift, they may read the whole lineage. If that write is missing or past retention, they print the keys
// that are known and exit 3. So they do for a log that began in a running room, and after a check whose hash
// shows a drift that no event has found. If the key's earlier value isn't in the log, only `diff` can tell
// that, by whether the differences add up to that of the hashes. They follow a restore that gave only a hash
// to its source, and exit 2 if there is none, or that held another state.
//
// With `--at` they wait for a flush, and exit 3 if the cut may lie in what is missing. They also exit 3, and
// print no key, at a cut that a replica never held if an event may need other keys there than it recorded.
// Between a gap and the next restore or check with a cut, a replica has a state only at its own positions and
// times.

func newState(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "state ROOM REPLICA",
		Short: "Print a replica's state, a line a key",
		Long: `State prints a replica's keys and values at the end of its log, or at the cut
that --at names. That may be another replica's position: this one is then
brought to the same events, in its own order.`,
		Example: `  splitpoint state doc-42 b
  splitpoint state doc-42 b --at a:1200 --key likes`,
		Args: cobra.ExactArgs(2),
	}
	states := addStateFlags(cmd, app)
	completeNames(cmd, states.from, 2)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return states.from.with(cmd.Context(), func(src source.Source) error { return states.state(cmd.Context(), src, args) })
	}
	return cmd
}

func (s *stateFlags) state(ctx context.Context, src source.Source, args []string) error {
	values, _, err := readAtCut(ctx, s, src, args, func(points []*inspect.Point) ([]inspect.Value, error) {
		return inspect.State(points[0], s.query)
	})
	return cmp.Or(s.app.buffered(func(out *bufio.Writer) error {
		for _, value := range values {
			if err := render.JSON(out, value); err != nil {
				return err
			}
		}
		return nil
	}), err)
}

// stateFlags is what state and diff share.
type stateFlags struct {
	app      *App
	from     *sourceFlags
	reducers *reducerFlags
	at       []source.Bound
	query    inspect.StateQuery
}

func addStateFlags(cmd *cobra.Command, app *App) *stateFlags {
	s := &stateFlags{app: app, from: addSourceFlags(cmd), reducers: addReducerFlags(cmd, app)}
	cmd.Flags().Func("at", "take only the events up to `P`, an RFC 3339 time or REPLICA:POS; repeatable", func(text string) error {
		bound, err := ask.ParseBound(text)
		s.at = append(s.at, bound)
		return err
	})
	cmd.Flags().StringArrayVar(&s.query.Keys, "key", nil, "look only at this `KEY`, which is much quicker; repeatable")
	return s
}

// readAtCut brings the replicas that args name to a matching cut, reads there, and says which cut that was.
// What was read may come with an error that says what it lacks.
func readAtCut[T any](ctx context.Context, s *stateFlags, src source.Source, args []string, read func([]*inspect.Point) ([]T, error)) (found []T, points []*inspect.Point, err error) {
	bar := s.app.startProgress("reading back")
	s.query.Progress = bar.Update
	err = s.reducers.with(ctx, func(r reducer.Reducer) (err error) {
		found, points, err = ask.ReadAt(ctx, &ask.Asker{Source: src, Reducer: r}, ask.Cut{Room: args[0], Replicas: args[1:], At: s.at}, read)
		return err
	})
	bar.Stop()
	for i, p := range points {
		hash := "unknown"
		if p.Sure {
			hash = p.Hash.String()
		}
		fmt.Fprintf(s.app.Stderr, "%s at a cut of %s: state hash %s\n", render.Name(args[1+i]), render.Count(p.Events, "event"), hash)
		s.app.printNotes(p.Notes)
	}
	return found, points, err
}
