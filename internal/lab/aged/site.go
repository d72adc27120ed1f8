package aged

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
)

// site is a temporary cluster of real processes.
type site struct {
	*run
	dir     string
	cluster *launch.Cluster
	sweeper *launch.Process
	reader  *client.Client
}

// withSite takes the steps on a new cluster, whose sweeper is stopped at first.
func (r *run) withSite(ctx context.Context, plan func(*site) []step) error {
	dir, err := os.MkdirTemp(r.Dir, "splitpoint-aged-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	addrs, err := launch.FreeAddrs(r.Nodes)
	if err != nil {
		return err
	}
	first := &cluster.Map{Retention: week}
	for i, addr := range addrs {
		first.Nodes = append(first.Nodes, cluster.Node{Name: fmt.Sprint("node-", i+1), Addr: addr, Zone: zoneOf(i)})
	}
	if err := clusterdir.Create(dir, first); err != nil {
		return err
	}
	running, err := launch.Start(ctx, launch.Options{Dir: dir, Sweepers: 1})
	if err != nil {
		return err
	}
	defer running.Stop()
	reader, err := client.Load(running.File)
	if err != nil {
		return err
	}
	defer reader.Close()
	s := &site{run: r, dir: dir, cluster: running, sweeper: running.Sweepers[0], reader: reader}
	s.sweeper.Stop()
	return r.inOrder(ctx, append([]step{s.startNodes}, plan(s)...)...)
}

func zoneOf(node int) string { return fmt.Sprint("zone-", node%3) }

// startNodes starts those that don't run, and waits until all are ready.
func (s *site) startNodes(ctx context.Context) (err error) {
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, node.Start())
	}
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, node.WaitReady(ctx))
	}
	return err
}

// command runs this program as the cluster's admin. It returns the output, also beside an error.
func (s *site) command(ctx context.Context, args ...string) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, self, append(args, "--cluster", filepath.Join(s.dir, clusterdir.AdminFile))...)
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(args, " "), errors.Join(context.Cause(ctx), err), &stderr)
	}
	return output, err
}

// call is a command whose output doesn't matter.
func (s *site) call(args ...string) step {
	return func(ctx context.Context) error {
		_, err := s.command(ctx, args...)
		return err
	}
}

// awaitWhole returns once every room has all its copies, where they belong.
func (s *site) awaitWhole(ctx context.Context) error { return s.call("status", "--wait")(ctx) }

// awaitRest keeps the work that one step has left behind out of the next one's figures.
func (s *site) awaitRest(ctx context.Context) error {
	const trickle = 256 << 10 // bytes a second
	return until(ctx, func() (bool, error) {
		spent, err := s.cost(ctx, pause(s.Rest))
		return spent.sum(readBytes)+spent.sum(sentBytes) < trickle*spent.took.Seconds(), err
	})
}

// awaitMerged returns once the nodes' unmerged bytes have stopped falling.
func (s *site) awaitMerged(ctx context.Context) error {
	return until(ctx, func() (bool, error) {
		spent, err := s.cost(ctx, pause(s.Rest))
		return spent.sum(unmergedBytes) >= 0, err
	})
}

// awaitSweep returns once the sweeper has looked at every room.
func (s *site) awaitSweep(ctx context.Context) error {
	return until(ctx, func() (bool, error) {
		now, err := s.read(ctx)
		return now.sum(sweeperStarting)+now.sum(sweeperWaiting)+now.sum(sweeperFailing) == 0, err
	})
}

func pause(d time.Duration) step { return func(ctx context.Context) error { return wait.For(ctx, d) } }

// until asks ever less often, so that the asking adds little to a long step's time and cost.
func until(ctx context.Context, holds func() (bool, error)) error {
	for began := time.Now(); ; {
		if done, err := holds(); done || err != nil {
			return err
		}
		if err := wait.For(ctx, 100*time.Millisecond+time.Since(began)/20); err != nil {
			return err
		}
	}
}
