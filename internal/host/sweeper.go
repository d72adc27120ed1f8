package host

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/splitpoint/internal/client"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/clusterdir"
	"example.com/splitpoint/internal/sweep"
	"example.com/splitpoint/internal/verdict"
	"example.com/splitpoint/reducer"
)

// SweeperOptions configure RunSweeper.
type SweeperOptions struct {
	Options
	ClusterFile string
	Reducer     reducer.Reducer
	Webhook     func(context.Context, sweep.Finding) error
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
	// A floor costs no memory itself, and unlike a limit can't turn a long partition into endless collection.
	// It is high so that the heap may grow by little: that is what counts once a long partition has made it large.
	heapFloor := make([]byte, 1<<30)
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(35))
	}
	defer runtime.KeepAlive(heapFloor)
	examiner := verdict.NewSweeper(nodes, nodes, options.Reducer)
	if memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)(); err == nil {
		examiner.PartitionBytes = memory / 2
	}
	sweeper := sweep.New(sweep.Options{
		Cluster: nodes, Reducer: options.Reducer.Name(), Webhook: options.Webhook, Log: options.Log,
		Visit: examiner.Sweep, TakeOver: examiner.TakeOver,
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
