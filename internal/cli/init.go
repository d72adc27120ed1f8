package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/debug/render"
)

func newInit(app *App) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "init --dir DIR NAME=HOST:PORT[@ZONE]...",
		Short: "Set a cluster up across hosts",
		Long: `Init makes a cluster's credentials and its first map, and starts nothing. Copy
DIR/NAME to each node's host, and run 'splitpoint node' on it there.

A room's copies lie in different zones wherever there are enough zones.`,
		Example: `  splitpoint init --dir ./prod a=a.example:7400@east b=b.example:7400@west c=c.example:7400@north`,
		Args:    cobra.MinimumNArgs(1),
	}
	addDirFlag(cmd, &dir, "write the files to `DIR`")
	settings := addSettingsFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		first := &cluster.Map{Copies: settings.copies, Retention: settings.retention}
		for _, arg := range args {
			node, err := parseNode(arg)
			if err != nil {
				return err
			}
			first.Nodes = append(first.Nodes, node)
		}
		if err := clusterdir.Create(dir, first); err != nil {
			return err
		}
		for _, node := range first.Nodes {
			app.explainNode(filepath.Join(dir, node.Name), node)
		}
		table := render.Table(app.Stdout)
		for _, file := range [][2]string{
			{clusterdir.RecorderFile, "for servers that record"},
			{clusterdir.ReaderFile, "for people who debug"},
			{clusterdir.ClusterFile, "does both"},
			{clusterdir.SweeperFile, "for 'splitpoint sweeper'"},
			{clusterdir.AdminFile, "changes the cluster, and can't be made again: keep it safe"},
		} {
			fmt.Fprintf(table, "%s\t%s\n", render.Line(filepath.Join(dir, file[0])), file[1])
		}
		return table.Flush()
	}
	return cmd
}

func (app *App) explainNode(dir string, node cluster.Node) {
	fmt.Fprintf(app.Stdout, "Copy %s to the host of %s, and run there: %s\n",
		render.Line(dir), render.Line(node.Addr), render.Command("splitpoint", "node", "--dir", node.Name))
}
