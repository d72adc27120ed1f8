package host

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/base/container"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/debug/sweep"
)

// SweeperOptions configure RunSweeper.
type SweeperOptions struct {
	Options
	ClusterFile string
	Reducers    sweep.Reducers
	Delivery    sweep.Delivery
	Zone        string // as in sweep.Options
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

	size := sweeperSizes(container.Memory()).within(container.Mappable())
	heapFloor := make([]byte, size.floor)
	defer runtime.KeepAlive(heapFloor)
	bulk.UseHugePages(size.hugePages)
	defer container.Confine(size.usualHeap, size.mostHeap)()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	examiner := sweep.NewExaminer(nodes, nodes, options.Reducers, uint64(size.state))
	expectations := rulebook.NewExpectations(nodes)
	examiner.Expect(expectations)
	sweeper := sweep.New(sweep.Options{
		Cluster: nodes, Prefix: nodes.Wire().View().Config().Prefix,
		Visit: examiner.Visit, Release: examiner.Release, Reducer: examiner.Name, Delivery: options.Delivery, Log: options.Log,
		Watcher: &sweep.Watcher{Source: nodes, Reducers: options.Reducers, Expected: expectations.Known, MemoryBytes: uint64(size.state) / 4}, Zone: options.Zone,
	})
	metrics, err := options.startMonitor(sweeper)
	if err != nil {
		return err
	}
	defer metrics.Close()
	options.OnReady()
	background.Go(func() { sweep.NewArchivist(sweeper, nodes, options.Reducers).Run(ctx) })
	background.Go(func() { expectations.Follow(ctx, sweeper.Relist) })
	sweeper.Run(ctx)
	options.Log.Info("stopped")
	return nil
}
