package uplink

import (
	"context"
	"sync"
	"time"

	"example.com/splitpoint/internal/protocol"
)

// Vouch tells every node, until the context ends, that the session's logs are
// up to date. Settle must return once all that was accepted before it was
// called is saved or declared lost; only then is a node's token echoed.
func (l *Link) Vouch(ctx context.Context, session protocol.Session, settle func(context.Context) error) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[string]context.CancelFunc{}
	for more := true; more; more = Sleep(ctx, time.Second/2) {
		m := l.to.Map()
		for _, node := range m.Nodes {
			if stops[node.Name] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[node.Name] = stop
				running.Go(func() { l.vouchTo(ctx, node.Name, session, settle) })
			}
		}
		for name, stop := range stops {
			if _, member := m.Node(name); !member {
				stop()
				delete(stops, name)
			}
		}
	}
}

func (l *Link) vouchTo(ctx context.Context, node string, session protocol.Session, settle func(context.Context) error) {
	var echo protocol.Token
	for ctx.Err() == nil {
		var reply protocol.VouchReply
		request := protocol.Encode(protocol.VouchRequest{Session: session, Echo: echo})
		if l.call(ctx, node, protocol.Vouch.Method, request, &reply) != nil {
			Sleep(ctx, 4*RetryDelay)
		} else if settle(ctx) == nil {
			echo = reply.Token
		}
	}
}
