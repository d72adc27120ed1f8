package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/render"
)

func newAdminIssue(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue FILE --role ROLE [--prefix PREFIX] [--expires TIME]",
		Short: "Write a cluster file with a new credential",
		Long:  "Issue writes a file for --cluster whose credential can be revoked by itself. The credential is named after the file.",
		Example: `  splitpoint admin issue alice.json --role reader --cluster ./prod/admin.json
  splitpoint admin issue bob.json --role reader --prefix acme/ --expires 8h --cluster ./prod/admin.json`,
		Args: cobra.ExactArgs(1),
	}
	roles := cmd.Flags().StringSlice("role", nil, "`ROLES` among recorder, reader, sweeper and operator")
	var limits cluster.Limits
	cmd.Flags().Func("prefix", "limit it to the rooms whose names start with `PREFIX`", func(text string) error {
		if text == "" || limits.Prefix != "" { // a script's unset variable must not open every room
			return errors.New("want one prefix, and not an empty one")
		}
		limits.Prefix = cluster.Prefix(text)
		return nil
	})
	cmd.Flags().Func("expires", "end a reader's credential after `TIME`, such as 8h or 30d", func(text string) error {
		life, err := parseDays(text)
		limits.Expires = time.Now().Add(life)
		return err
	})
	return adminCommand(app, cmd, func(a *admin, args []string) error {
		role, err := cluster.ParseRole(*roles...)
		if err != nil || role == 0 || role&(cluster.RoleNode|cluster.RoleAdmin) != 0 {
			return usagef("--role takes one or more of recorder, reader, sweeper and operator")
		}
		if role&(cluster.RoleSweeper|cluster.RoleOperator) != 0 {
			role |= cluster.RoleReader
		}
		path := args[0]
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("won't write over %s", path), err)
		}
		config, err := a.config.Authority.IssueLimited(strings.TrimSuffix(filepath.Base(path), ".json"), role, limits, a.newest())
		if err != nil {
			return err
		}
		// The key is written only once it is listed, since it works before. Until then a note has its ID, for the next try to revoke.
		note := path + ".pending"
		keyless, _ := os.ReadFile(note)
		if err := disk.WriteFile(note, fmt.Appendln(slices.Clip(keyless), config.ID)); err != nil {
			return err
		}
		err = a.change(func(m *cluster.Map) error {
			for id := range strings.FieldsSeq(string(keyless)) {
				if isListed(m, id) {
					m.Revoke(id)
				}
			}
			return m.Enrol(config.Credential())
		})
		if !isListed(a.newest(), config.ID) {
			return cmp.Or(err, errors.New("the credential has been revoked meanwhile"))
		} else if err != nil { // a map that lists it is decided, and the file works before the nodes have that
			fmt.Fprintln(a.Stderr, render.Line(err.Error()))
		}
		if err := os.Remove(note); err != nil { // first, so that no later command revokes a key that is in use
			return err
		}
		if err := disk.WriteFile(path, config.Marshal()); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Wrote %s (%s).\n", render.Line(path), config.Credential().Grant())
		return nil
	})
}

func isListed(m *cluster.Map, id string) bool {
	return slices.ContainsFunc(m.Credentials, func(c cluster.Credential) bool { return c.ID == id })
}

func newAdminCredentials(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credentials",
		Short: "List the credentials that count",
		Long: `Credentials lists those of recorders, readers, sweepers and operators. One with no time
of issue is older than the cluster's list, and is shown only if its file lies beside admin.json.`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each")
	return adminCommand(app, cmd, func(a *admin, _ []string) error {
		rows := newRows(a.Stdout, *asJSON, "NAME", "ROLES", "ISSUED", "ID", "EXPIRES", "PREFIX")
		for _, c := range a.credentials() {
			issued, expires, prefix := "-", "-", "-"
			if !c.Issued.IsZero() {
				issued = clock(c.Issued)
			}
			if !c.Expires.IsZero() {
				expires = clock(c.Expires)
			}
			if c.Prefix != "" {
				prefix = strconv.Quote(string(c.Prefix))
			}
			if err := rows.add(c, render.Name(c.Name), strings.Join(c.Roles, ","), issued, c.ID, expires, prefix); err != nil {
				return err
			}
		}
		return rows.flush()
	})
}

func (a *admin) credentials() []cluster.Credential {
	return clusterdir.Credentials(a.dir, a.config.WithMap(a.newest()))
}

func newAdminRevoke(app *App) *cobra.Command {
	return adminCommand(app, &cobra.Command{
		Use:     "revoke NAME|ID|FILE",
		Short:   "End a credential",
		Long:    "Revoke has the nodes drop every connection that uses the credential, and refuse new ones. 'credentials' lists the names.",
		Example: "  splitpoint admin revoke alice --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}, func(a *admin, args []string) error {
		c, err := a.findCredential(args[0])
		if err != nil {
			return err
		}
		if err := a.change(membership.Revoke(c.ID)); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Revoked %s (%s).\n", render.Line(args[0]), strings.Join(c.Roles, ", "))
		return nil
	})
}

func (a *admin) findCredential(word string) (none cluster.Credential, _ error) {
	if info, err := os.Stat(word); err == nil && !info.IsDir() {
		config, err := cluster.Load(word)
		switch {
		case err != nil:
			return none, err
		case !config.SameCluster(a.config):
			return none, fmt.Errorf("%s belongs to another cluster", word)
		case config.Authority != nil:
			return none, errors.New("admin.json holds the cluster's authority, which can't be revoked")
		}
		return config.Credential(), nil
	}
	found := slices.DeleteFunc(a.credentials(), func(c cluster.Credential) bool { return c.Name != word && c.ID != word })
	switch len(found) {
	case 0:
		return none, fmt.Errorf("%q is no file, and no name or ID that `admin credentials` lists", word)
	case 1:
		return found[0], nil
	}
	return none, fmt.Errorf("%d credentials are named %q: give the ID that `admin credentials` shows", len(found), word)
}
