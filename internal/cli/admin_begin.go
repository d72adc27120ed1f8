package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

func newAdminBegin(app *App) *cobra.Command {
	return adminCommand(app, &cobra.Command{
		Use:   "begin",
		Short: "Let empty nodes begin a new cluster, over a day after init",
		Long: `Empty nodes can't tell a new cluster from the remains of one whose other nodes are out
of reach. So they begin one by themselves only within a day of "init", and later wait
for this command. Don't run it if any node may still hold records.`,
		Example: "  splitpoint admin begin --cluster ./prod/admin.json",
		Args:    cobra.NoArgs,
	}, func(a *admin, _ []string) error {
		err := tellAll(a, protocol.Begin, protocol.None{})
		if err == nil {
			fmt.Fprintln(a.Stdout, "The nodes may begin a new cluster.")
		}
		return err
	})
}

// tellAll fails unless every node of the newest map has taken an admin's word.
func tellAll[Q any](a *admin, method protocol.Method[Q, protocol.None], word Q) (err error) {
	for _, answer := range client.AskEach(a.ctx, a.reader, a.newest(), answerTimeout, method, word) {
		err = errors.Join(err, answer.Err)
	}
	return err
}
