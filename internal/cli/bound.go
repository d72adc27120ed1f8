package cli

import (
	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/verdict"
)

// addBoundFlags gives cmd --since and --until.
func addBoundFlags(cmd *cobra.Command, since, until *verdict.Bound) {
	cmd.Flags().Var((*boundFlag)(since), "since", "start the range at `P`, an RFC 3339 time or REPLICA:POS")
	cmd.Flags().Var((*boundFlag)(until), "until", "end the range at `P`, an RFC 3339 time or REPLICA:POS")
}

// boundFlag is a verdict.Bound as a flag's value.
type boundFlag verdict.Bound

func (b *boundFlag) Type() string { return "P" }

func (b *boundFlag) Set(text string) error {
	bound, err := ask.ParseBound(text)
	*b = boundFlag(bound)
	return err
}

func (b *boundFlag) String() string { return verdict.Bound(*b).String() }
