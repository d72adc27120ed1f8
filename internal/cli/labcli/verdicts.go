package labcli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/lab/bench"
)

func newBenchVerdicts(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verdicts --truth FILE [-- BISECT-FLAG...]",
		Short: "Time every kind of question about a big room, and check each answer against the truth",
		Long: `Each question is a new process, timed from start to exit. A wrong answer, a
needless refusal or one past --max-time fails the run. Another --seed gives other
questions.

The kinds: ` + strings.Join(bench.Kinds(), ", "),
		Example: `  splitpoint-lab bench verdicts --truth big.json --cluster cluster.json
  splitpoint-lab bench verdicts --truth big.json --kinds 'hash-*,diff-quick' --reducers go --each 100
  splitpoint-lab bench verdicts --truth big.json --local big.export --kinds whole --each 1 --max-time 0 -- --exhaustive`,
	}
	var (
		survey  bench.Survey
		from    = cli.AddSourceFlags(cmd)
		flags   = cmd.Flags()
		path    = flags.String("truth", "", "the `FILE` that 'bench room' wrote")
		program = flags.String("program", "", "ask the splitpoint at `PATH`, not this one")
		limit   = flags.Duration("max-time", 10*time.Second, "stop a question after so long, and count it as a miss; 0 is no limit")
	)
	flags.StringSliceVar(&survey.Kinds, "kinds", []string{"*"}, "the kinds of question, by name or with *")
	flags.StringSliceVar(&survey.Reducers, "reducers", []string{bench.ThroughGo, bench.ThroughCommand}, "how the questions replay")
	flags.StringVar(&survey.Command, "reducer-cmd", "", "the reducer's `COMMAND` (default: this program serves it)")
	flags.IntVar(&survey.Ranges, "queries", 200, "questions of the kind 'ranges', of which the first is about the whole room")
	flags.IntVar(&survey.Each, "each", 10, "questions of each other kind")
	flags.Uint64Var(&survey.Seed, "seed", 1, "the seed of the questions")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return cli.Usagef("give --truth")
		}
		if err := survey.Validate(); err != nil {
			return cli.UsageError(err)
		}
		facts, err := readBenchFacts(*path)
		if err != nil {
			return err
		}
		self, err := programWith(facts.Reducer)
		if err != nil {
			return err
		}
		survey.Command = cmp.Or(survey.Command, cli.ReducerCommand(self))
		debugger := bench.Debugger{Program: self, Source: from(), BisectFlags: args, Limit: *limit}
		if *program != "" {
			if facts.Reducer != "" && slices.Contains(survey.Reducers, bench.ThroughGo) {
				return cli.Usagef("another program lacks this room's reducer: give --reducers %s", bench.ThroughCommand)
			}
			debugger.Program = []string{*program}
		}
		return survey.Run(cmd.Context(), outputOf(app), debugger, facts)
	}
	return cmd
}

func readBenchFacts(path string) (*bench.Facts, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	facts := new(bench.Facts)
	if err := json.Unmarshal(text, facts); err != nil || len(facts.Replicas) < 2 {
		return nil, errors.Join(fmt.Errorf("%s is not the truth about a room", path), err)
	}
	return facts, nil
}
