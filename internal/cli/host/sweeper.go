package host

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

const (
	// sweeperFloor counts as heap, but is never touched and so costs no memory.
	sweeperFloor = 512 << 20
	// Past sweeperMemory, as in a long partition, the heap may grow by little between collections.
	sweeperMemory = 2 << 30
)

// SweeperOptions configure RunSweeper.
type SweeperOptions struct {
	Options
	ClusterFile string
	// Reducers are by a prefix of rooms' names, and the longest counts. There must be one for "".
	Reducers map[string]reducer.Reducer
	// These are as in sweep.Options.
	Post       func(context.Context, []sweep.Finding) error
	PostGroups bool
}

// RunSweeper runs a sweeper until ctx ends. It is ready at once, whether or not a node is.
func RunSweeper(ctx context.Context, options SweeperOptions) error {
	nodes, err := client.Load(options.ClusterFile)
	if err != nil {
		return err
	}
	defer nodes.Close()
	if nodes.Wire().View().Config().Role&cluster.RoleSweeper == 0 {
		return fmt.Errorf("%s doesn't allow sweeping: use the cluster's %s", options.ClusterFile, clusterdir.SweeperFile)
	}
	if options.Dir != "" {
		release, err := clusterdir.Claim(ctx, options.Dir)
		if err != nil {
			return err
		}
		defer release()
	}

	// Nearly all that a visit allocates dies with it, so on the usual small heap the collector would run all the time.
	heapFloor := make([]byte, sweeperFloor)
	defer runtime.KeepAlive(heapFloor)
	bulk.UseHugePages(sweeperMemory)
	var pacing sync.WaitGroup
	defer pacing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if os.Getenv("GOGC") == "" {
		pacing.Go(func() { bulk.KeepUnder(ctx, sweeperFloor+sweeperMemory) })
	}
	visit, name := examineWith(nodes, options.Reducers)
	sweeper := sweep.New(sweep.Options{
		Cluster: nodes, Visit: visit, Reducer: name, Post: options.Post, PostGroups: options.PostGroups, Log: options.Log,
	})
	metrics, err := options.startMonitor(sweeper)
	if err != nil {
		return err
	}
	defer metrics.Close()
	options.OnReady()
	sweeper.Run(ctx)
	options.Log.Info("stopped")
	return nil
}

// examineWith returns a visit that examines each room with its own reducer, and a name for all of those.
func examineWith(nodes *client.Client, reducers map[string]reducer.Reducer) (visit func(context.Context, string) (verdict.Swept, error), name string) {
	prefixes := slices.Sorted(maps.Keys(reducers)) // so of those that match a room, the longest is the last
	examiners := map[string]*verdict.Sweeper{}
	for _, prefix := range prefixes {
		examiners[prefix] = verdict.NewSweeper(nodes, nodes, reducers[prefix])
		if memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
			examiners[prefix].MemoryBytes = memory / 2 / uint64(len(reducers))
		}
		if prefix == "" {
			name = reducers[prefix].Name()
		} else {
			name += fmt.Sprintf(", %q for rooms %q", reducers[prefix].Name(), prefix)
		}
	}
	return func(ctx context.Context, room string) (verdict.Swept, error) {
		longest := ""
		for _, prefix := range prefixes {
			if strings.HasPrefix(room, prefix) {
				longest = prefix
			}
		}
		return examiners[longest].Sweep(ctx, room)
	}, name
}
