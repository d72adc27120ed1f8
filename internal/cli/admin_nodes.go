package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/wire"
)

// namedNode is a node that an admin has named, and where to write its folder.
type namedNode struct {
	cluster.Node
	dir string
}

// newNodeCommand is an admin command that is given new nodes.
func newNodeCommand(app *App, cmd *cobra.Command, run func(a *admin, nodes []namedNode) error) *cobra.Command {
	dir := cmd.Flags().String("out", "", "write the node's folder to `DIR` (default NAME, beside admin.json)")
	return adminCommand(app, cmd, func(a *admin, args []string) error {
		if *dir != "" && len(args) > 1 {
			return usagef("--out is for one node: the folders of several are written beside admin.json")
		}
		var nodes []namedNode
		for _, arg := range args {
			node, err := parseNode(arg)
			if err != nil {
				return err
			} else if slices.ContainsFunc(nodes, func(n namedNode) bool { return n.Name == node.Name }) {
				return usagef("node %s is named twice", node.Name)
			}
			nodes = append(nodes, namedNode{node, cmp.Or(*dir, filepath.Join(a.dir, node.Name))})
		}
		return run(a, nodes)
	})
}

func newAdminAdd(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME=HOST:PORT[@ZONE]",
		Short:   "Add a node",
		Long:    "Add puts a node in the map and writes its folder. Start it soon: until then it counts as a node that is down.",
		Example: "  splitpoint admin add d=d.example:7400@south --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}
	return newNodeCommand(app, addGiveUpZonesFlag(cmd), func(a *admin, nodes []namedNode) error {
		node := nodes[0]
		if _, taken := a.newest().Node(node.Name); taken && a.pending(node) == nil {
			return fmt.Errorf("the cluster already has a node %q", node.Name)
		}
		return a.enrol(nodes, func(issued []cluster.Node) error { return a.move(membership.Add(issued[0])) })
	})
}

func newAdminReplace(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NAME=HOST:PORT...",
		Short: "Give a lost node's rooms to a new one",
		Long: `Replace gives the name and zone of a node that is down for good to a new one, and
revokes the old one's credential. The new node refills from the others, and no
other room moves. If several are down, name them all. To retire a node that works,
add another and remove it.

It also mends a wrong address: if the node itself runs at the given one, it keeps
its credential and its data.`,
		Example: "  splitpoint admin replace b=b2.example:7400 --cluster ./prod/admin.json",
		Args:    cobra.MinimumNArgs(1),
	}
	return newNodeCommand(app, cmd, (*admin).replace)
}

// replace makes one change of them all, since the others may not vote while one that is lost stays.
func (a *admin) replace(nodes []namedNode) error {
	olds, redirects := map[string]cluster.Node{}, map[string]string{}
	for _, node := range nodes {
		old, err := a.lostNode(node.Name)
		if err != nil {
			return err
		}
		if node.Zone != "" && node.Zone != old.Zone {
			return fmt.Errorf("a replacement stays in its zone, %q: remove the node and add another instead", old.Zone)
		}
		olds[node.Name], redirects[old.Addr] = old, node.Addr
	}
	// A node whose address was mistyped still has its vote, and a cluster of two can't be changed without it.
	there := wire.NewClient(a.nodes.View(), wire.ClientOptions{Redirects: redirects})
	defer there.Close()
	var lost, running []namedNode
	var edits []membership.Edit
	for _, node := range nodes {
		if membership.IsOfUse(a.ctx, there, node.Name) {
			a.changes.Nodes, running, edits = there, append(running, node), append(edits, membership.SetAddr(olds[node.Name], node.Addr))
		} else {
			lost = append(lost, node)
		}
	}
	change := func(issued []cluster.Node) error {
		for _, node := range issued {
			edits = append(edits, membership.Replace(olds[node.Name], node.Addr, node.Credential))
		}
		return a.change(membership.Together(edits...))
	}
	var err error
	if len(lost) == 0 {
		err = change(nil)
	} else {
		err = a.enrol(lost, change)
	}
	if err != nil {
		return err
	}
	for _, node := range running {
		fmt.Fprintf(a.Stdout, "Node %s already runs at %s, so only its address was changed.\n", node.Name, node.Addr)
	}
	return nil
}

// pending returns the credential that an unfinished command has left in a node's folder, or nil.
func (a *admin) pending(node namedNode) *cluster.Config {
	config, err := cluster.Load(filepath.Join(node.dir, clusterdir.PendingFile))
	if err != nil || config.Name != node.Name || !config.SameCluster(a.config) || a.newest().Revokes(config.ID) {
		return nil
	}
	return config
}

// enrol issues some nodes' credentials, has them put in the map, and writes the nodes' folders.
func (a *admin) enrol(nodes []namedNode, putInMap func(issued []cluster.Node) error) (err error) {
	configs, issued := make([]*cluster.Config, len(nodes)), make([]cluster.Node, len(nodes))
	for i, node := range nodes {
		if configs[i], err = a.issueFor(node); err != nil {
			return err
		}
		issued[i] = node.Node
		issued[i].Credential = configs[i].ID
	}
	isLacking := func(node cluster.Node) bool {
		now, _ := a.newest().Node(node.Name)
		return now.Credential != node.Credential
	}
	if slices.ContainsFunc(issued, isLacking) {
		err = putInMap(issued)
	}
	// A map that has them is decided, whatever failed afterwards. The new nodes bring that to the others.
	if i := slices.IndexFunc(issued, isLacking); i >= 0 {
		return cmp.Or(err, fmt.Errorf("node %s has been changed meanwhile", issued[i].Name))
	}
	for i, node := range nodes {
		if err := clusterdir.SaveNode(node.dir, configs[i].WithMap(a.newest())); err != nil {
			return fmt.Errorf("node %s is in the map, but its folder is unfinished, so run this again: %w", node.Name, err)
		}
	}
	var failures []error
	for _, node := range nodes { // only now, or running it again would replace the first ones anew
		now, _ := a.newest().Node(node.Name)
		if a.explainNode(node.dir, now); now.Addr != node.Addr {
			failures = append(failures, fmt.Errorf("node %s has the address of an earlier try, %s", node.Name, now.Addr))
		}
		failures = append(failures, os.Remove(filepath.Join(node.dir, clusterdir.PendingFile)))
	}
	return errors.Join(failures...)
}

// issueFor has a node's credential on the disk before any node hears of it, since a cluster of two can't be changed again without the new one.
func (a *admin) issueFor(node namedNode) (*cluster.Config, error) {
	if old, err := cluster.Load(filepath.Join(node.dir, clusterdir.NodeFile)); err == nil && (old.Name != node.Name || !old.SameCluster(a.config)) {
		return nil, fmt.Errorf("%s is another node's folder: choose one with --out", node.dir)
	}
	if config := a.pending(node); config != nil {
		return config, nil
	}
	config, err := a.config.Authority.Issue(node.Name, cluster.RoleNode, a.newest())
	if err != nil {
		return nil, err
	}
	return config, errors.Join(disk.MakeDir(disk.OS(), node.dir), disk.WriteFile(filepath.Join(node.dir, clusterdir.PendingFile), config.Marshal()))
}

func (a *admin) node(name string) (cluster.Node, error) {
	node, ok := a.newest().Node(name)
	if !ok {
		return node, fmt.Errorf("the cluster has no node %q", name)
	}
	return node, nil
}

// lostNode guards against a slip of the name, which would throw good copies away.
func (a *admin) lostNode(name string) (cluster.Node, error) {
	node, err := a.node(name)
	if err == nil && membership.IsOfUse(a.ctx, a.nodes, name) {
		err = fmt.Errorf("node %s answers, so it isn't lost: 'splitpoint admin remove %[1]s' hands its rooms off first", name)
	}
	return node, err
}

func newAdminDrain(app *App) *cobra.Command {
	return adminCommand(app, addMoveFlags(&cobra.Command{
		Use:     "drain NAME",
		Short:   "Move a node's rooms to the others",
		Long:    "Drain returns once the node holds no room. If it is interrupted the nodes carry on.",
		Example: "  splitpoint admin drain a --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}), func(a *admin, args []string) error {
		if err := a.move(membership.Drain(args[0])); err != nil {
			return err
		}
		if err := membership.AwaitDrained(a.ctx, a.nodes, args[0], a.waiting); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Node %s is drained.\n", args[0])
		return nil
	})
}

func newAdminActivate(app *App) *cobra.Command {
	return adminCommand(app, &cobra.Command{
		Use:     "activate NAME",
		Short:   "Give a drained node its rooms back",
		Example: "  splitpoint admin activate a --cluster ./prod/admin.json",
		Args:    cobra.ExactArgs(1),
	}, func(a *admin, args []string) error {
		if err := a.move(membership.SetState(args[0], cluster.Active)); err != nil {
			return err
		}
		fmt.Fprintf(a.Stdout, "Node %s is active.\n", args[0])
		return nil
	})
}

func newAdminRemove(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME... [--lost]",
		Short: "Drain a node, and take it out",
		Long: `Remove drains a node, takes it out of the map and revokes its credential. The
node's process then ends by itself.`,
		Example: `  splitpoint admin remove a --cluster ./prod/admin.json
  splitpoint admin remove b --lost --cluster ./prod/admin.json`,
		Args: cobra.MinimumNArgs(1),
	}
	addMoveFlags(cmd)
	lost := cmd.Flags().Bool("lost", false, "the node is down for good: don't wait for it to hand its rooms off")
	return adminCommand(app, cmd, func(a *admin, args []string) error {
		err := usagef("only --lost takes several nodes")
		if *lost {
			err = a.removeLost(args)
		} else if len(args) == 1 {
			err = a.removeDrained(args[0])
		}
		if err != nil {
			return err
		}
		for _, name := range args {
			fmt.Fprintf(a.Stdout, "Node %s is removed.\n", name)
		}
		return nil
	})
}

func (a *admin) removeLost(names []string) error {
	var nodes []cluster.Node
	for _, name := range names {
		node, err := a.lostNode(name)
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	return a.change(a.unlessOverflow(a.changes.PlanLoss(a.ctx, nodes...)))
}

func (a *admin) removeDrained(name string) error {
	node, err := a.node(name)
	if err != nil {
		return err
	}
	if !membership.IsOfUse(a.ctx, a.nodes, name) {
		return fmt.Errorf("node %s doesn't answer, or its disk is broken, so it can't hand its rooms off: start it, or give --lost", name)
	}
	if err := a.move(membership.SetState(name, cluster.Draining)); err != nil {
		return err
	}
	return a.move(func(m *cluster.Map) error {
		if now, ok := m.Node(name); ok && now.State == cluster.Active {
			return fmt.Errorf("node %s has been made active meanwhile", name)
		}
		return membership.Remove(node)(m)
	})
}
