package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/render"
)

// statusMaxLag allows for two slow rounds of repair, and the pause between them.
const statusMaxLag = 3 * time.Minute

func newStatus(app *App) *cobra.Command {
	var wait, asJSON bool
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, their lag and their missing copies",
		Long: `Status asks every node how it is doing. It exits 0 if the cluster is whole, with
every node up and no copy missing, and 3 if not.

CAPTURE LAG is the age of the oldest vouch from a connected recorder. REPAIR LAG is
how long ago the node last held all that its peers had for it. LEVEL is the highest
that its program knows: see "admin upgrade". FULL IN is when the disk will be full at
the last day's traffic. A node that is ten times slower than the others is named.
Past its capacity, the cluster says how many of its rooms wait in the recorders' spools.

A recorder that is frozen, cut off or dead is listed as silent, with the number of logs
that it has left open. Their rooms refuse as "unflushed". Even with none open, it keeps
closed rooms, and those with no list of members, from "agree". That is no fault of the
nodes, so it doesn't change the exit code.`,
		Example: `  splitpoint status --cluster cluster.json
  splitpoint status --wait --timeout 10m && systemctl restart splitpoint-node`,
		Args: cobra.NoArgs,
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until all that is saved by now has all its copies")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "with --wait, give up after this `TIME` (default never)")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if timeout < 0 || (timeout > 0 && !wait) {
			return usagef("--timeout takes a positive time, and needs --wait")
		}
		c, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer c.Close()
		c.Wire().AwaitNames()
		health, err := checkHealth(cmd.Context(), c, wait, timeout)
		if err != nil {
			return err
		}
		status := clusterStatus{Health: health, ShedPercent: shedPercent(health.Nodes)}
		if err := status.addSilent(cmd.Context(), c); err != nil {
			return err
		}
		status.addHealing(cmd.Context(), c)
		if asJSON {
			err = render.JSON(app.Stdout, status)
		} else {
			err = printHealth(app.Stdout, status)
		}
		if err == nil && !health.Whole {
			return exitRefused
		}
		return err
	}
	return cmd
}

type clusterStatus struct {
	client.Health
	ShedPercent int               `json:"shed_percent,omitempty"`
	SilentLogs  int               `json:"silent_logs"`
	Silent      []*silentRecorder `json:"silent_recorders"`
	SealAfter   time.Duration     `json:"seal_after_ns,omitempty"`
	NotSealing  string            `json:"not_sealing,omitempty"` // why, though SealAfter is set
	Undecided   []string          `json:"undecided,omitempty"`   // the change of the map that nodes have accepted, and that isn't in force
	healing
}

// addSilent takes the word of whichever nodes answer.
func (s *clusterStatus) addSilent(ctx context.Context, c *client.Client) error {
	var logs []protocol.SilentLog
	var asking sync.WaitGroup
	if slices.ContainsFunc(s.Nodes, func(n client.NodeHealth) bool { return n.Status != nil && n.Status.SilentLogs > 0 }) {
		asking.Go(func() { logs, _ = c.SilentLogs(ctx) })
	}
	var up []string
	for _, n := range s.Nodes {
		if n.Status != nil {
			up = append(up, n.Name)
		}
	}
	absent := c.AbsentFrom(ctx, up)
	asking.Wait()
	s.SealAfter = c.Map().SealAfter
	if s.SealAfter > 0 && len(absent) > 0 {
		if gone, err := c.FindGone(ctx, s.SealAfter); err != nil {
			s.NotSealing = "too many nodes are out of reach"
		} else if gone.Outage != nil {
			s.NotSealing = gone.Outage.Error()
		}
	}
	s.SilentLogs, s.Silent = len(logs), silentRecorders(logs, c.Names(ctx, logs), absent...)
	return ctx.Err()
}

func checkHealth(ctx context.Context, c *client.Client, wait bool, timeout time.Duration) (client.Health, error) {
	if !wait {
		return c.HealthNow(ctx, statusMaxLag)
	}
	began, waiting := time.Now(), ctx
	if timeout > 0 {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if health, err := c.AwaitWhole(waiting); err == nil {
		return health, nil
	}
	return c.Health(ctx, time.Since(began))
}

func printHealth(w io.Writer, health clusterStatus) error {
	table := render.Table(w)
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tRECORDERS\tCAPTURE LAG\tREPAIR LAG\tMISSING RECORDS\tLEVEL\tFULL IN")
	for _, node := range health.Nodes {
		state, figures := "down", "-\t-\t-\t-\t-\t-"
		if s := node.Status; s != nil {
			const precision = 100 * time.Millisecond
			state = string(node.State)
			figures = fmt.Sprintf("%d\t%v\t%v\t%d\t%d\t%s", s.Recorders+s.Stalled, s.RecorderLag.Round(precision), s.Lag.Round(precision), s.Missing, s.Level, fullIn(s.Disk))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", render.Name(node.Name), render.Line(node.Addr), render.Line(node.Zone), state, figures)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, node := range health.Nodes {
		if node.Problem != "" {
			fmt.Fprintf(w, "%s: %s\n", render.Name(node.Name), render.Line(node.Problem))
		}
		if node.Status == nil && node.State == cluster.Leaving && !node.Drained && node.Name != health.Absent {
			fmt.Fprintf(w, "%s: takes no records, but an emptied node would wait for it: start it, or run `admin remove --lost`\n", render.Name(node.Name))
		}
		if node.Slow != "" {
			fmt.Fprintf(w, "%s: is slow: it %s\n", render.Name(node.Name), node.Slow)
		}
		if node.Status != nil {
			printDamage(w, node.Status.Damage)
		}
		if node.Status != nil && node.Status.Stalled > 0 && health.ShedPercent == 0 {
			fmt.Fprintf(w, "%s: recorders that are connected, but over 10 s behind: %d. One that is so on every node counts as cut off.\n", render.Name(node.Name), node.Status.Stalled)
		}
		if node.Status != nil && node.Status.Ready && node.Status.MapInDoubt {
			fmt.Fprintf(w, "%s: expires nothing until `admin confirm`, since most nodes were emptied or put back from copies\n", render.Name(node.Name))
		}
		if node.Status != nil && node.Status.Erasing {
			fmt.Fprintf(w, "%s: still taking erased rooms off its disk\n", render.Name(node.Name))
		}
	}
	health.printOverload(w)
	health.printHealing(w)
	printLevel(w, health.Health)
	verdict := "whole"
	if !health.Whole {
		verdict = "not whole"
	}
	if _, err := fmt.Fprintf(w, "the cluster is %s, under map %d\n", verdict, health.Map); err != nil || len(health.Silent) == 0 {
		return err
	}
	const mostShown = 20
	fmt.Fprintf(w, "\nsilent recorders that are waited for: %d. Answers that may lie with one are refused until it returns, or `seal --silent-for` excuses it.\n", len(health.Silent))
	if health.SilentLogs > 0 {
		fmt.Fprintf(w, "open logs whose recorders are silent: %d. Their rooms refuse until those return, or `seal --silent-for` ends the logs. A server that crashed behind `record` needs that even after a restart.\n", health.SilentLogs)
	}
	if health.NotSealing != "" {
		fmt.Fprintf(w, "the nodes seal none by themselves while %s.\n", health.NotSealing)
	} else if health.SealAfter > 0 {
		fmt.Fprintf(w, "the nodes seal each once it has been silent for %v.\n", health.SealAfter)
	}
	err := printSilent(w, health.Silent[:min(len(health.Silent), mostShown)])
	if more := len(health.Silent) - mostShown; more > 0 {
		fmt.Fprintf(w, "and %d more\n", more)
	}
	return err
}

// printOverload says which rooms are behind, if capture can't keep up.
func (s clusterStatus) printOverload(w io.Writer) {
	const advice = "A question has its room saved first. Add nodes, or lower the load."
	var wait time.Duration
	for _, node := range s.Nodes {
		if node.Status != nil {
			wait = max(wait, node.Status.SpoolWait.Round(time.Second))
		}
	}
	others := "current"
	if wait >= protocol.MaxLag {
		others = fmt.Sprintf("about %v behind", wait)
	}
	if s.ShedPercent > 0 {
		fmt.Fprintf(w, "the cluster is past its capacity: %d%% of the rooms wait in the recorders' spools, and the others are %s. %s\n", s.ShedPercent, others, advice)
	} else if wait >= protocol.MaxLag {
		fmt.Fprintf(w, "rooms are %s. Unless that shrinks, the cluster is past its capacity. %s\n", others, advice)
	}
}

// shedPercent is how many of the rooms recorders keep waiting, rounded up.
func shedPercent(nodes []client.NodeHealth) int {
	var words []protocol.Shedding
	for _, node := range nodes {
		if node.Status != nil {
			words = append(words, protocol.Shedding{Partitions: node.Status.Shed})
		}
	}
	return (100*protocol.AgreedShedding(words).Partitions + cluster.Partitions - 1) / cluster.Partitions
}

func fullIn(disk *protocol.Disk) string {
	const day = 24 * time.Hour
	switch {
	case disk == nil:
		return "-"
	case disk.Left == 0:
		return "now"
	case disk.FullIn == 0:
		return "never"
	case disk.FullIn >= 2*day:
		return fmt.Sprintf("%dd", disk.FullIn/day)
	case disk.FullIn >= 2*time.Hour:
		return fmt.Sprintf("%dh", disk.FullIn/time.Hour)
	}
	return fmt.Sprintf("%dm", disk.FullIn/time.Minute)
}

func printDamage(w io.Writer, damage []protocol.Damage) {
	for _, d := range damage {
		fmt.Fprintf(w, "  damaged: room %s, replica %s, positions %d-%d\n", render.Name(d.Room), render.Name(d.Replica), d.From, d.To)
	}
}
