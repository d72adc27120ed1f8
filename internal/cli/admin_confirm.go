package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/protocol"
)

func newAdminConfirm(app *App) *cobra.Command {
	var word protocol.Confirmation
	cmd := adminCommand(app, &cobra.Command{
		Use:   "confirm",
		Short: "Let records expire again, after a restore of several nodes",
		Long: `If most nodes were emptied or put back from copies, none can tell whether the retention
has been lengthened since. So nothing expires until this command. Run it with the newest
admin.json, or else first repeat the changes that were made since the backup.

Any two such nodes of different zones may have saved records alone, so answers that those
could change are refused as "gap". If the copies were made after the nodes' last stop, or
another node had all, --nothing-lost ends that. It speaks of the last such time, and
with --ever of all earlier ones too.`,
		Example: "  splitpoint admin confirm --cluster ./prod/admin.json",
		Args:    cobra.NoArgs,
	}, func(a *admin, _ []string) error {
		if word.Ever && !word.NothingLost {
			return usagef("--ever needs --nothing-lost")
		}
		err := tellAll(a, protocol.Confirm, word)
		if err == nil {
			fmt.Fprintf(a.Stdout, "Records expire after %v.\n", a.reader.Map().Retention)
		}
		if err == nil && word.NothingLost && !word.Ever {
			fmt.Fprintln(a.Stdout, "That clears the last restore or removal. If answers are still refused for an earlier one that lost nothing either, add --ever.")
		}
		return err
	})
	cmd.Flags().BoolVar(&word.NothingLost, "nothing-lost", false, "say that nothing was saved after the copies were made")
	cmd.Flags().BoolVar(&word.Ever, "ever", false, "with --nothing-lost, say so of the earlier restores and removals too")
	return cmd
}
