package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

func newRooms(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rooms [PREFIX]",
		Short: "List the captured rooms, and how fresh and whole each is",
		Long: `Rooms lists the captured rooms, or those whose names start with PREFIX. RECORDS
is the length of the longest log. LIVE and SILENT count the open logs, by whether
their recorders have been heard within 10 seconds. HISTORY is "whole", or else the
reasons for which bisect would refuse; replicas has the ranges. An erased room is
listed only if PREFIX is its whole name.

--sort adds a column, and puts the greatest first. RATE is the records a second
of all the room's replicas together, over the last minute by the records' own
times. BYTES is what one copy of the room takes on a node of the cluster.`,
		Example: `  splitpoint rooms doc-
  splitpoint rooms --sort rate | head
  splitpoint rooms --json | jq -r 'select(.whole | not) | .room'`,
		Args: cobra.MaximumNArgs(1),
	}
	from := addSourceFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each room")
	sortBy := cmd.Flags().String("sort", "name", "the `ORDER`: name, bytes or rate")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		order, known := roomOrders[*sortBy]
		if !known {
			return usagef("--sort takes name, bytes or rate, not %q", *sortBy)
		}
		src, err := openSource(cmd.Context(), from)
		if err != nil {
			return err
		}
		defer src.Close()
		bar := app.startProgress("listing")
		rooms, err := listRooms(cmd.Context(), src, strings.Join(args, ""), order, bar)
		if bar.Stop(); err != nil {
			return err
		}
		return app.printRooms(rooms, order, *asJSON)
	}
	return cmd
}

func (app *App) printRooms(rooms []roomRow, order *roomOrder, asJSON bool) error {
	headings := []string{"ROOM", "REPLICAS", "RECORDS", "LAST RECORD", "LIVE", "SILENT", "HISTORY"}
	if order != nil {
		headings = slices.Insert(headings, 1, order.heading)
		slices.SortStableFunc(rooms, func(x, y roomRow) int { return cmp.Compare(order.key(&y), order.key(&x)) })
	}
	rows := newRows(app.Stdout, asJSON, headings...)
	for _, r := range rooms {
		cells := []any{render.Name(r.Room), len(r.Replicas), r.Records, clock(r.Time), r.Live, r.Silent, cmp.Or(strings.Join(r.Reasons, ", "), "whole")}
		if order != nil {
			cells = slices.Insert(cells, 1, any(order.cell(&r)))
		}
		if err := rows.add(r, cells...); err != nil {
			return err
		}
	}
	return rows.flush()
}

type roomRow struct {
	Room     string      `json:"room"`
	Replicas []string    `json:"replicas"`
	Records  history.Pos `json:"records"`
	Time     time.Time   `json:"time,omitzero"`
	Live     int         `json:"live"`
	Silent   int         `json:"silent"`
	Whole    bool        `json:"whole"`
	Reasons  []string    `json:"reasons,omitempty"`
	// These are given only to sort by, and only where the room can be read.
	Bytes *float64 `json:"bytes,omitempty"`
	Rate  *float64 `json:"rate,omitempty"`
}

func listRooms(ctx context.Context, src source.Source, prefix string, order *roomOrder, bar *progress) ([]roomRow, error) {
	var rooms []roomRow
	for name, err := range src.Rooms(ctx) {
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(name, prefix) {
			rooms = append(rooms, roomRow{Room: name, Replicas: []string{}})
		}
	}
	// Of an erased room only a digest of the name is kept, so it is listed only when it is named in full.
	if prefix != "" && (len(rooms) == 0 || rooms[0].Room != prefix) {
		if _, err := src.Head(ctx, prefix); errors.Is(err, source.ErrErased) {
			rooms = slices.Insert(rooms, 0, roomRow{Room: prefix, Replicas: []string{}})
		}
	}
	heads, ctx := errgroup.WithContext(ctx)
	heads.SetLimit(64)
	for i := range rooms {
		bar.Update(int64(i), int64(len(rooms)))
		heads.Go(func() error { return rooms[i].fill(ctx, src, order) })
	}
	return rooms, heads.Wait()
}

func (r *roomRow) fill(ctx context.Context, src source.Source, order *roomOrder) error {
	head, err := src.Head(ctx, r.Room)
	switch {
	case errors.Is(err, source.ErrUnavailable):
		r.Reasons = []string{string(source.Unavailable)}
	case errors.Is(err, source.ErrErased):
		r.Reasons = []string{string(source.Erased)}
	case errors.Is(err, source.ErrNoRoom): // it has just passed out of retention
		r.Reasons = []string{string(source.Expired)}
	case err != nil:
		return err
	}
	for _, replica := range render.ReplicaRows(head) {
		r.Replicas, r.Records = append(r.Replicas, replica.Replica), max(r.Records, replica.To+1-replica.From)
		if replica.Time.After(r.Time) {
			r.Time = replica.Time
		}
		switch replica.Tail {
		case render.TailName(source.Live):
			r.Live++
		case render.TailName(source.Silent):
			r.Silent++
		}
		for _, m := range replica.Missing {
			r.Reasons = append(r.Reasons, string(m.Reason))
		}
	}
	if len(scope.AllExpired(head.Logs...)) > 0 {
		r.Reasons = append(r.Reasons, string(source.Expired))
	}
	slices.Sort(r.Reasons)
	r.Reasons, r.Whole = slices.Compact(r.Reasons), len(r.Reasons) == 0
	if order == nil || len(head.Logs) == 0 {
		return nil
	}
	return order.fill(ctx, src, r, head)
}
