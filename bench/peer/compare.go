package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/splitpoint/internal/lab/bench"
)

// side is one of the two systems in a comparison.
type side struct {
	name    string
	command []string
	results []*bench.Result // nil for a run that failed
}

func newCompare() *cobra.Command {
	cmd := &cobra.Command{Use: "compare", Short: "Offer the same traffic to splitpoint and to the peer in turn, and print one table", Args: cobra.NoArgs}
	var trial bench.Trial
	both, ours := pflag.NewFlagSet("", pflag.ContinueOnError), pflag.NewFlagSet("", pflag.ContinueOnError)
	trial.AddFlags(both)
	nodes := both.Int("nodes", 3, "servers of each")
	both.String("dir", "", "keep their data in `DIR`, on the disk to measure (default $TMPDIR)")
	both.Duration("retention", 0, "how long they keep records (default: longer than the run)")
	both.Duration("flush", 0, "how long records gather before they are sent (default: 75ms to 250ms, and the peer's 100ms)")
	ours.Int("sweepers", 1, "splitpoint's sweepers")
	ours.String("spools", "", "make the recorders' spools in `DIR` (default $TMPDIR)")
	ours.Int64("spool-bytes", 0, "the limit of each recorder's spool (default: the recorder's own)")
	flags := cmd.Flags()
	flags.AddFlagSet(both)
	flags.AddFlagSet(ours)
	program := flags.String("program", "splitpoint-lab", "the `PATH` of splitpoint-lab")
	runs := flags.Int("runs", 3, "runs of each")
	loadCores := flags.String("load-cores", "", "pin the load and the sweepers to `CORES` with taskset, as in 12-31")
	only := flags.String("only", "", "run only splitpoint, or only peer")
	cmd.MarkFlagsRequiredTogether("node-cores", "load-cores")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		checked := trial // Prepare scales it, and the flags must keep their values
		if _, err := checked.Prepare(*nodes); err != nil {
			return err
		}
		var pin []string
		if *loadCores != "" {
			pin = []string{"taskset", "--cpu-list", *loadCores}
		}
		sides := slices.DeleteFunc([]*side{
			{name: "splitpoint", command: slices.Concat(pin, []string{*program, "bench", "load"}, given(both), given(ours))},
			{name: "peer", command: slices.Concat(pin, []string{self}, given(both))},
		}, func(s *side) bool { return *only != "" && *only != s.name })
		if len(sides) == 0 || *runs < 1 {
			return errors.New("--only takes splitpoint or peer, and --runs must be positive")
		}
		var failures error
		for run := 1; run <= *runs && cmd.Context().Err() == nil; run++ {
			for _, s := range sides {
				failures = errors.Join(failures, s.run(cmd.Context(), run, cmd.ErrOrStderr()))
			}
		}
		return errors.Join(printTable(cmd.OutOrStdout(), &trial, sides), failures)
	}
	return cmd
}

// given returns the flags that were set, as arguments.
func given(flags *pflag.FlagSet) (args []string) {
	flags.VisitAll(func(f *pflag.Flag) {
		value := f.Value.String()
		if list, ok := f.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		if f.Changed {
			args = append(args, "--"+f.Name+"="+value)
		}
	})
	return args
}

func (s *side) run(ctx context.Context, number int, narration io.Writer) error {
	fmt.Fprintf(narration, "\n== %s, run %d\n", s.name, number)
	cmd := exec.CommandContext(ctx, s.command[0], slices.Concat(s.command[1:], []string{"--json"})...)
	cmd.Stderr = narration
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it removes its data
	var result *bench.Result
	figures, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(figures, &result)
	}
	s.results = append(s.results, result)
	if err != nil {
		return fmt.Errorf("%s, run %d: %w", s.name, number, err)
	}
	return nil
}

// row is one figure of every run.
type row struct {
	label    string
	decimals int
	applies  bool
	value    func(*bench.Result) float64
}

func nodeCost(r *bench.Result) float64 { return r.PerMillion(r.Used.Nodes.CPU) }

func rowsOf(t *bench.Trial) []row {
	type result = *bench.Result
	return []row{
		{"Saved, thousands a second", 0, true, func(r result) float64 { return float64(r.Records) / r.Elapsed.Seconds() / 1e3 }},
		{"Nodes' CPU-s per million", 2, true, nodeCost},
		{"Busiest node, % of its cores", 0, t.NodeCores != "", func(r result) float64 { return 100 * r.Busiest }},
		{"Largest node, MB", 0, true, func(r result) float64 { return float64(r.Used.Nodes.PeakMemory) / 1e6 }},
		{"Acknowledgement p99, ms", 0, true, func(r result) float64 { return r.Waits.P99.Seconds() * 1e3 }},
		{"... the longest", 0, true, func(r result) float64 { return r.Waits.Max.Seconds() * 1e3 }},
		{"Sweepers' CPU-s per million", 2, true, func(r result) float64 { return r.PerMillion(r.Used.Sweepers.CPU) }},
		{"Sweepers' longest lag, s", 1, true, func(r result) float64 { return r.SweeperLag.Max.Seconds() }},
		{"Senders' µs a record", 1, t.Ahead == 0, func(r result) float64 { return r.PerMillion(r.Used.Senders.CPU - r.Generating) }},
		{"Generator held back, %", 0, t.Ahead == 0 && t.Rate == 0, func(r result) float64 { return 100 * r.Held.Seconds() / r.Elapsed.Seconds() }},
		{"Times that packs ran out", 0, t.Ahead > 0, func(r result) float64 { return float64(r.Stockouts) }},
		{"Shipments that passed a node over, %", 0, t.Ahead > 0, func(r result) float64 { return 100 * float64(r.Short) / float64(r.Shipments) }},
		{"From the kill to ready, s", 1, t.Fault == bench.RestartFault, func(r result) float64 { return r.KillToReady.Seconds() }},
		{"Recovery from the surge, s", 1, t.Surge > 0, func(r result) float64 { return r.Recovery.Seconds() }},
		{"Bytes at rest, a record a copy", 1, true, func(r result) float64 { return r.BytesAtRest }},
		{"Read back, millions", 2, true, func(r result) float64 { return float64(r.ReadBack) / 1e6 }},
	}
}

func printTable(w io.Writer, trial *bench.Trial, sides []*side) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	for _, s := range sides {
		fmt.Fprint(table, "\t", s.name)
	}
	for _, row := range rowsOf(trial) {
		if row.applies {
			fmt.Fprint(table, "\n", row.label)
			for _, s := range sides {
				fmt.Fprint(table, "\t", row.cell(s))
			}
		}
	}
	if len(sides) == 2 {
		var ratios []string
		for run, ours := range sides[0].results {
			if theirs := sides[1].results[run]; ours != nil && theirs != nil {
				ratios = append(ratios, fmt.Sprintf("%.2f", nodeCost(ours)/nodeCost(theirs)))
			}
		}
		fmt.Fprint(table, "\nNodes' CPU, over the peer's\t", strings.Join(ratios, ", "))
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func (r row) cell(s *side) string {
	values := make([]string, len(s.results))
	for run, result := range s.results {
		values[run] = "failed"
		if result != nil {
			values[run] = fmt.Sprintf("%.*f", r.decimals, r.value(result))
		}
	}
	return strings.Join(values, ", ")
}
