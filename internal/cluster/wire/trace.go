package wire

import (
	"context"
	"time"
)

// Connecting is a Trip's name for the wait of a call until its connection was made.
const Connecting = "connect"

// Trip is the time that one call took.
type Trip struct {
	Name         string // the method's, or Connecting
	Node         string
	Began, Ended time.Time
	Failed       bool // or it was cancelled
}

type traceKey struct{}

// Traced has the calls under the returned context tell of their trips as they end. Tell must not block.
func Traced(ctx context.Context, tell func(Trip)) context.Context {
	return context.WithValue(ctx, traceKey{}, tell)
}

// traced returns a call's done, which first tells of its trip if the context asks for that.
func (p *Peer) traced(ctx context.Context, m Method, done func([]byte, error)) func([]byte, error) {
	tell, isTraced := ctx.Value(traceKey{}).(func(Trip))
	if !isTraced {
		return done
	}
	trip := Trip{Name: m.Name, Node: p.name, Began: time.Now()}
	return func(reply []byte, err error) {
		p.mu.Lock()
		connected := p.connected
		p.mu.Unlock()
		switch trip.Ended, trip.Failed = time.Now(), err != nil; {
		case connected.IsZero():
			trip.Name = Connecting
		case connected.After(trip.Began):
			tell(Trip{Name: Connecting, Node: p.name, Began: trip.Began, Ended: connected})
			trip.Began = connected
		}
		tell(trip)
		done(reply, err)
	}
}
