package node

import (
	"context"
	"runtime"

	"golang.org/x/time/rate"

	"example.com/splitpoint/internal/cluster/wire"
)

// sweeperCallsPerCore is how many small calls a second take about a twentieth of a core.
const sweeperCallsPerCore = 500

func newSweepersShare() *rate.Limiter {
	perSecond := sweeperCallsPerCore * max(runtime.GOMAXPROCS(0), 2)
	return rate.NewLimiter(rate.Limit(perSecond), perSecond/10)
}

// afterOpenings holds sweepers' calls to a small share of the node while recorders queue to open their logs. The rooms
// of a fleet that starts are all new, and their first visits would take most of the node just when capture needs it.
func afterOpenings[Request, Reply any](n *Node, handle func(context.Context, *wire.Session, Request) (Reply, error)) func(context.Context, *wire.Session, Request) (Reply, error) {
	return func(ctx context.Context, from *wire.Session, request Request) (none Reply, _ error) {
		if from.Role.OnlySweeps() && n.cluster.IsBacklogged() {
			if err := n.sweepersShare.Wait(ctx); err != nil {
				return none, err
			}
		}
		return handle(ctx, from, request)
	}
}
