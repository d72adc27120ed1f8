package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/source"
)

func newAdminErase(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase ROOM... --for-good",
		Short: "Erase rooms from every node, for good",
		Long: `Erase has the cluster refuse the rooms at once, and returns when they are off every
node's disk, with their kept incidents and cases. If it is interrupted the nodes carry
on, and running it again waits again.

It can't be undone, and the rooms' names can never be recorded again. It doesn't reach
exports, case files, backups or recorders' spools. Each call reads every node's whole disk,
so name many rooms in one.`,
		Example: "  splitpoint admin erase doc-42 doc-43 --for-good --cluster ./prod/admin.json",
		Args:    cobra.MinimumNArgs(1),
	}
	forGood := cmd.Flags().Bool("for-good", false, "confirm that the rooms and their names are lost for ever")
	unseen := cmd.Flags().Bool("unseen", false, "also erase names that the cluster has no room of, such as one that is still in a spool")
	return adminCommand(app, cmd, func(a *admin, rooms []string) error {
		if !*forGood {
			return usagef("this can't be undone, and the names can never be recorded again: add --for-good if you mean that")
		}
		// A slip of the name would pass for an erasure, and leave the room.
		for i := 0; i < len(rooms) && !*unseen; i++ {
			if err := checkKnownRoom(a.ctx, a.reader, rooms[i]); err != nil && !errors.Is(err, source.ErrErased) {
				return fmt.Errorf("nothing is erased, since room %q can't be found (--unseen erases it all the same): %w", rooms[i], err)
			}
		}
		if err := a.change(membership.Erase(rooms...)); err != nil {
			return err
		}
		for _, room := range rooms {
			fmt.Fprintf(a.Stdout, "Room %s is refused from now on.\n", render.Name(room))
		}
		if err := membership.AwaitPurge(a.ctx, a.nodes, a.waiting); err != nil {
			return err
		}
		fmt.Fprintln(a.Stdout, "Every node has erased its copies.")
		return nil
	})
}
