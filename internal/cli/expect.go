package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/rulebook"
)

func newExpect(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expect [--build B --path P {--for TIME | --withdraw}]",
		Short: "Say that a build is meant to differ from others, so that nobody is paged for it",
		Long: `Expect says that build B is meant to differ from others at P: a key and its fields,
joined by dots, where * is any one part, or a path as reports print it, such as
sheet:*.cells[].bold. Splits that this wholly explains are listed as expected,
and aren't posted. Any other is, also in the same key.
No verdict changes: bisect still names them.

It holds for the records of the next TIME, and for earlier ones. Giving it again
sets a new end. Once it is withdrawn, its splits are posted like any others.
With no flags, expect lists the cluster's expectations.`,
		Example: `  splitpoint expect --build v3 --path 'cards.*.edited' --for 2d --cluster operator.json
  splitpoint expect
  splitpoint expect --build v3 --path 'cards.*.edited' --withdraw`,
		Args: cobra.NoArgs,
	}
	c, from, flags := &expectCall{app: app}, addClusterFlag(cmd), cmd.Flags()
	flags.StringVar(&c.named.Build, "build", "", "the build `B` that is meant to differ")
	flags.StringVar(&c.named.Path, "path", "", "the path `P` at which it does, such as cards.*.edited")
	flags.Func("for", "expect it for `TIME`, such as 6h or 2d", func(text string) (err error) {
		if c.life, err = parseDays(text); c.life > protocol.MaxExpectationLife {
			return fmt.Errorf("want at most %dd", protocol.MaxExpectationLife/(24*time.Hour))
		}
		return err
	})
	flags.BoolVar(&c.named.Withdrawn, "withdraw", false, "withdraw it")
	flags.BoolVar(&c.asJSON, "json", false, "print a line of JSON for each expectation")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		changes := flags.Changed("build") || flags.Changed("path") || c.life > 0 || c.named.Withdrawn
		if err := c.checkChange(); changes && err != nil {
			return err
		}
		nodes, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer nodes.Close()
		if err := nodes.RefreshMap(cmd.Context()); err != nil {
			return err
		}
		stored, now, err := nodes.Expectations(cmd.Context())
		if err == nil && changes {
			stored, err = c.change(cmd.Context(), nodes, stored, now)
		}
		if err != nil {
			return err
		}
		return c.print(rulebook.InForce(stored, now))
	}
	return cmd
}

type expectCall struct {
	app    *App
	named  protocol.Expectation
	life   time.Duration
	asJSON bool
}

func (c *expectCall) checkChange() error {
	if c.named.Build == "" || c.named.Path == "" || (c.life > 0) == c.named.Withdrawn {
		return usagef("give --build and --path, with either --for or --withdraw")
	}
	err := c.named.Validate()
	if !c.named.Withdrawn { // whatever was taken can be withdrawn
		err = cmp.Or(err, expected.CheckPath(c.named.Path))
	}
	if err != nil {
		return usageError{err}
	}
	return nil
}

// change returns the new list, once every sweeper goes by it.
func (c *expectCall) change(ctx context.Context, nodes *client.Client, stored protocol.Expectations, now time.Time) (protocol.Expectations, error) {
	config, next := nodes.Wire().View().Config(), c.named
	if !protocol.MayExpect(config.Role) {
		return nil, protocol.ErrMayNotExpect
	} else if nodes.Map().Level < protocol.ExpectationsLevel {
		return nil, protocol.ErrNoExpectations
	}
	next.Prefix = config.Prefix
	last, known := stored.Find(next)
	if next.Withdrawn && !known {
		return nil, errors.New("there is no such expectation for this credential's rooms: 'expect' with no flags lists them")
	}
	next.Version, next.Until = last.Version+1, now.Add(c.life+time.Second).Unix() // the nodes' time has whole seconds
	next.Latest = max(last.Latest, next.Until)
	if err := nodes.PutExpectation(ctx, next); err != nil {
		return nil, fmt.Errorf("it may or may not be in force, so give it again: %w", err)
	}
	return stored.With(next), wait.For(ctx, protocol.ExpectationsLag)
}

func (c *expectCall) print(list []rulebook.Expectation) error {
	rows := newRows(c.app.Stdout, c.asJSON, "BUILD", "PATH", "ROOMS", "UNTIL", "STATE")
	for _, e := range list {
		state := "in force"
		if e.Ended {
			state = "ended"
		}
		if err := rows.add(e, render.Name(e.Build), render.Line(e.Path), render.Line(string(e.Prefix))+"*", timeCell(e.Until), state); err != nil {
			return err
		}
	}
	return rows.flush()
}
