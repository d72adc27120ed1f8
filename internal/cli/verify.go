package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// answerTimeout is for a call that takes a node no work.
const answerTimeout = 10 * time.Second

func newVerify(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify [ROOM...]",
		Short: "Check every stored byte",
		Long: `On a cluster, verify has every node read all its copies against their checksums,
at its disk's full speed. Nodes mend what they find from another copy; see
'splitpoint status --wait'.

With rooms, or with --local, it reads one copy of every record and computes each
log's hash chain again from start to end.

It exits 0 if all is sound, and 3 if anything is damaged, missing or out of reach.`,
		Example: `  splitpoint verify --cluster cluster.json
  splitpoint verify doc-42 --cluster cluster.json
  splitpoint verify --local doc-42.split`,
	}
	from := addSourceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, rooms []string) error {
		src, err := openSource(cmd.Context(), from)
		if err != nil {
			return err
		}
		defer src.Close()
		var sound bool
		if nodes, is := src.(*client.Client); is && len(rooms) == 0 {
			sound, err = verifyNodes(cmd.Context(), app.Stdout, nodes)
		} else {
			sound, err = verifyRooms(cmd.Context(), app.Stdout, src, rooms)
		}
		if err == nil && !sound {
			return exitRefused
		}
		return err
	}
	return cmd
}

func verifyNodes(ctx context.Context, w io.Writer, c *client.Client) (sound bool, err error) {
	var statuses []client.Answer[protocol.NodeStatus]
	var answers []client.Answer[protocol.Verified]
	m := c.Wire().View().UnderNewest(func(m *cluster.Map) {
		// The statuses come first, since a node reads only what it holds when it is asked.
		if statuses = comparedStatuses(ctx, c, m); c.Map() == m {
			answers = make([]client.Answer[protocol.Verified], len(m.Nodes))
			var reading sync.WaitGroup
			for i, node := range m.Nodes {
				if statuses[i].Err == nil {
					reading.Go(func() { answers[i].Reply, answers[i].Err = verifyNode(ctx, c.Wire().Peer(node.Name)) })
				}
			}
			reading.Wait()
		}
	})
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	for _, status := range statuses {
		if errors.Is(status.Err, wire.ErrDenied) {
			return false, status.Err
		}
	}
	sound = true
	for i, answer := range answers {
		name, damage := render.Name(m.Nodes[i].Name), answer.Reply.Damage
		if answer.Err = cmp.Or(answer.Err, statuses[i].Err); answer.Err != nil {
			fmt.Fprintf(w, "%s: not checked: %s\n", name, render.Line(answer.Err.Error()))
		} else {
			fmt.Fprintf(w, "%s: %s read, %s\n", name, render.Count(answer.Reply.Bytes, "byte"), render.Count(len(damage), "damaged range"))
		}
		printDamage(w, damage)
		status := statuses[i].Reply
		filled := status.Ready && status.Settled
		if answer.Err == nil && !filled {
			fmt.Fprintln(w, "  missing: the copies that it has yet to fetch")
		}
		uncompared := cluster.Without(m.Nodes, append(slices.Collect(maps.Keys(status.Lags)), m.Nodes[i].Name)...)
		if answer.Err == nil && filled && len(uncompared) > 0 {
			fmt.Fprintf(w, "  not checked: whether it lacks copies from %s\n", strings.Join(cluster.Names(uncompared), ", "))
		}
		sound = sound && answer.Err == nil && len(damage) == 0 && filled && len(uncompared) == 0
	}
	return sound, nil
}

// comparedStatuses has the nodes compare themselves with the peers that they reach, since only that tells what
// they lack. The Lags that it returns are those of the comparisons which began after the call.
func comparedStatuses(ctx context.Context, c *client.Client, m *cluster.Map) []client.Answer[protocol.NodeStatus] {
	const redial, round = 3 * time.Second, time.Minute
	statuses := make([]client.Answer[protocol.NodeStatus], len(m.Nodes))
	for began, asked := time.Now(), m.Nodes; ; {
		since, due, names := time.Since(began), false, cluster.Names(asked)
		for a, s := range client.AskEach(ctx, c, &cluster.Map{Nodes: asked}, answerTimeout, protocol.Hurry, since) {
			i := slices.Index(cluster.Names(m.Nodes), names[a])
			if statuses[i] = s; s.Err != nil {
				asked = cluster.Without(asked, names[a])
			}
			maps.DeleteFunc(s.Reply.Lags, func(_ string, lag time.Duration) bool { return lag >= since })
			for _, peer := range cluster.Names(cluster.Without(asked, names[a])) {
				_, compared := s.Reply.Lags[peer]
				silence, reached := s.Reply.Contacts[peer]
				due = due || (!compared && (since < redial || (reached && silence < redial)))
			}
		}
		unsound := slices.ContainsFunc(statuses, func(s client.Answer[protocol.NodeStatus]) bool { return !s.Reply.Ready || !s.Reply.Settled })
		if !due || since > round || (unsound && since > redial) || wait.For(ctx, 100*time.Millisecond) != nil {
			return statuses
		}
	}
}

// verifyNode takes as long as the node's disk does, unless the node stops giving its status, as when that disk hangs.
func verifyNode(ctx context.Context, node *wire.Peer) (protocol.Verified, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for wait.For(ctx, answerTimeout) == nil {
			brief, cancel := context.WithTimeout(ctx, 3*answerTimeout)
			if status, err := protocol.Status.Call(brief, node, protocol.None{}); err != nil {
				giveUp(fmt.Errorf("it has stopped answering: %w", err))
			} else if status.Broken {
				giveUp(errors.New(status.Failure))
			}
			cancel()
		}
	}()
	verified, err := protocol.Verify.Call(ctx, node, protocol.None{})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return verified, err
}

func verifyRooms(ctx context.Context, w io.Writer, src source.Source, rooms []string) (sound bool, err error) {
	var records uint64
	var flaws int
	if len(rooms) > 1 { // so that a silent recorder costs one wait
		if src, _, err = source.TakeCensus(ctx, src, "", time.Now()); err != nil {
			return false, err
		}
	}
	if len(rooms) == 0 {
		for room, err := range src.Rooms(ctx) {
			if errors.Is(err, folder.ErrDamaged) {
				fmt.Fprintln(w, err)
				flaws++
			} else if err != nil {
				return false, err
			} else {
				rooms = append(rooms, room)
			}
		}
	}
	for _, room := range rooms {
		checked, missing, err := audit.Room(ctx, src, room)
		if damaged := new(source.MissingError); errors.As(err, &damaged) {
			missing = append(missing, damaged.Missing...)
		} else if errors.As(err, new(*ruling.Doubt)) {
			fmt.Fprintf(w, "room %s: %s\n", render.Name(room), render.Line(err.Error()))
			flaws++
		} else if err != nil {
			return false, fmt.Errorf("room %q: %w", room, err)
		}
		for _, m := range missing {
			fmt.Fprintf(w, "room %s: %s\n", render.Name(room), m)
		}
		records, flaws = records+checked, flaws+len(missing)
	}
	_, err = fmt.Fprintf(w, "%s of %s checked, %s\n", render.Count(records, "record"), render.Count(len(rooms), "room"), render.Count(flaws, "damaged or missing range"))
	return flaws == 0, err
}
