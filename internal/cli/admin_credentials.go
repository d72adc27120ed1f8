package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/render"
)

func newAdminIssue(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "issue FILE --role ROLE",
		Short:   "Write a cluster file with a new credential",
		Long:    "Issue writes a file for --cluster whose credential can be revoked by itself. Keep a copy: 'revoke' takes the file.",
		Example: "  splitpoint admin issue alice.json --role reader --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}
	roles := cmd.Flags().StringSlice("role", nil, "`ROLES` among recorder, reader and sweeper")
	return adminCommand(app, cmd, func(a *admin, args []string) error {
		role, err := cluster.ParseRole(*roles...)
		if err != nil || role == 0 || role&(cluster.RoleNode|cluster.RoleAdmin) != 0 {
			return usagef("--role takes one or more of recorder, reader and sweeper")
		}
		if role&cluster.RoleSweeper != 0 {
			role |= cluster.RoleReader
		}
		path := args[0]
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("won't write over %s", path), err)
		}
		config, err := a.config.Authority.Issue(strings.TrimSuffix(filepath.Base(path), ".json"), role, a.newest())
		if err != nil {
			return err
		}
		if err := disk.WriteFile(path, config.Marshal()); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Wrote %s (%s).\n", render.Line(path), role)
		return nil
	})
}

func newAdminRevoke(app *App) *cobra.Command {
	return adminCommand(app, &cobra.Command{
		Use:     "revoke FILE",
		Short:   "End the credential in a cluster file",
		Long:    "Revoke has the nodes drop every connection that uses the file's credential, and refuse new ones.",
		Example: "  splitpoint admin revoke alice.json --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}, func(a *admin, args []string) error {
		config, err := cluster.Load(args[0])
		switch {
		case err != nil:
			return err
		case !config.SameCluster(a.config):
			return fmt.Errorf("%s belongs to another cluster", args[0])
		case config.Authority != nil:
			return errors.New("admin.json holds the cluster's authority, which can't be revoked")
		}
		if err := a.change(membership.Revoke(config.ID)); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Revoked %s (%s).\n", render.Line(args[0]), config.Role)
		return nil
	})
}
