// Package launch runs a cluster on this machine, each node and sweeper as a
// process of its own. It is what `splitpoint up` does, for the demo, the
// benchmarks and tests to call.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

// DefaultNodes is the size of a new cluster.
const DefaultNodes = 3

// WebhookVariable gives a sweeper its webhook's URL, which keeps a secret out of the list of processes.
const WebhookVariable = "SPLITPOINT_WEBHOOK"

// Options describe a local cluster. Only Dir is required.
type Options struct {
	Dir string

	// These shape a new cluster. For one that exists, each must be zero or as it is.
	Nodes     int
	Copies    int
	Retention time.Duration

	Sweepers    int
	SweeperArgs []string // further arguments of `splitpoint sweeper`

	Program []string // the splitpoint program, after any wrapper; by default this one
	// NodeCores pins the first nodes, each to a list of cores as taskset takes it, and SweeperCores all the sweepers.
	NodeCores    []string
	SweeperCores string
	// Webhook is where the sweepers post splits. They never inherit one, or a benchmark's planted faults would page someone.
	Webhook string
	Outlive bool // the processes keep running if this one is killed
	Log     *slog.Logger
}

// Cluster is a running local cluster.
type Cluster struct {
	File     string     // its cluster.json; the other roles' files lie beside it
	Nodes    []*Process // Nodes[0] is node-1
	Sweepers []*Process

	options Options
	release func()
}

// Start sets a cluster up in Dir unless there is one, starts it, and returns
// once it is ready. A cluster that existed comes back without the processes that
// can't start or already run, as long as one node is there. ctx bounds only the start.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Log == nil {
		options.Log = slog.New(slog.DiscardHandler)
	}
	if options.Program == nil {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		options.Program = []string{self}
	}
	c := &Cluster{File: filepath.Join(options.Dir, clusterdir.ClusterFile), options: options}
	if c.release, err = clusterdir.Claim(ctx, options.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()

	isNew := !clusterdir.Exists(options.Dir)
	if isNew {
		if err := create(options); err != nil {
			return nil, err
		}
	}
	config, err := clusterdir.Newest(options.Dir)
	if err != nil {
		return nil, err
	}
	if err := options.check(config.Map); err != nil {
		return nil, err
	}
	for i, node := range config.Map.Nodes {
		c.Nodes = append(c.Nodes, c.Node(node.Name))
		if i < len(options.NodeCores) {
			c.Nodes[i].Cores = options.NodeCores[i]
		}
	}
	for i := range options.Sweepers {
		sweeper := c.process(fmt.Sprint("sweeper-", i+1), "sweeper", "--cluster", filepath.Join(options.Dir, clusterdir.SweeperFile))
		sweeper.args, sweeper.Cores = append(sweeper.args, options.SweeperArgs...), options.SweeperCores
		c.Sweepers = append(c.Sweepers, sweeper)
	}
	failures := c.startAll(ctx, c.Nodes)
	if slices.Contains(failures, nil) {
		if failures = append(failures, c.startAll(ctx, c.Sweepers)...); !isNew {
			failures = nil
		}
	}
	if err := cmp.Or(ctx.Err(), errors.Join(failures...)); err != nil {
		return nil, err
	}
	return c, nil
}

func create(options Options) error {
	count := options.Nodes
	if count == 0 {
		count = DefaultNodes
	}
	if count < 1 || count > cluster.MaxNodes {
		return fmt.Errorf("a cluster has 1 to %d nodes, not %d", cluster.MaxNodes, count)
	}
	addrs, err := FreeAddrs(count)
	if err != nil {
		return err
	}
	first := &cluster.Map{Copies: options.Copies, Retention: options.Retention}
	for i, addr := range addrs {
		first.Nodes = append(first.Nodes, cluster.Node{Name: fmt.Sprint("node-", i+1), Addr: addr})
	}
	return clusterdir.Create(options.Dir, first)
}

func (o Options) check(m *cluster.Map) error {
	var has string
	switch {
	case o.Nodes != 0 && o.Nodes != len(m.Nodes):
		has = fmt.Sprintf("%d nodes", len(m.Nodes))
	case o.Copies != 0 && o.Copies != m.Copies:
		has = fmt.Sprintf("%d copies", m.Copies)
	case o.Retention != 0 && o.Retention != m.Retention:
		has = fmt.Sprintf("a retention of %v", m.Retention)
	default:
		return nil
	}
	return fmt.Errorf("the cluster in %s has %s: bring it back as it is, and change it with `splitpoint admin`", o.Dir, has)
}

// Node returns the named node's process. For a node that was added after Start
// it is a new one, not yet started, which the caller appends to Nodes.
func (c *Cluster) Node(name string) *Process {
	if i := slices.IndexFunc(c.Nodes, func(p *Process) bool { return p.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return c.process(name, "node")
}

func (c *Cluster) process(name string, args ...string) *Process {
	dir := filepath.Join(c.options.Dir, name)
	return &Process{Name: name, Dir: dir, args: append(args, "--dir", dir), options: &c.options}
}

// Processes returns the nodes, then the sweepers.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Nodes, c.Sweepers) }

// startAll returns an error or nil for each process.
func (c *Cluster) startAll(ctx context.Context, processes []*Process) []error {
	failures := make([]error, len(processes))
	var starting sync.WaitGroup
	for i, p := range processes {
		starting.Go(func() { failures[i] = c.start(ctx, p) })
	}
	starting.Wait()
	return failures
}

func (c *Cluster) start(ctx context.Context, p *Process) error {
	log := c.options.Log.With("name", p.Name)
	slow := time.AfterFunc(10*time.Second, func() { log.Info("still catching up", "log", p.logPath()) })
	defer slow.Stop()
	// A process that holds the folder may be on its way out, so ours tries regardless.
	err := p.Start()
	if err == nil {
		err = p.WaitReady(ctx)
	}
	switch {
	case err == nil || ctx.Err() != nil:
	case clusterdir.InUse(p.Dir):
		log.Info("already running; left alone")
		return nil
	default:
		log.Warn("can't start", "error", err)
	}
	return err
}

// Stop stops the processes that c started, and returns once they are gone.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, p := range c.Processes() {
		stopping.Go(p.Stop)
	}
	stopping.Wait()
	c.release()
}
