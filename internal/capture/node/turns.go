package node

import (
	"context"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/node/liveness"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// load is what the scheduler goes by.
func (n *Node) load() (load schedule.Load) {
	if s := n.loaded.Load(); s != nil {
		load.Queue, load.PackTime = s.Waits()
		load.IsPressed = s.IsPressed()
	}
	// The rooms of a fleet that starts are all new, and their first sweeps would take most of the node just then.
	load.IsPressed = load.IsPressed || n.cluster.IsBacklogged()
	load.IsShedding = n.shedder.IsOn()
	return load
}

// shedding is the node's word on which rooms should wait.
func (n *Node) shedding() protocol.Shedding {
	var queue time.Duration
	if n.roll.MostYield() { // or the few that do would lose nearly all their share to the rest
		queue = n.shedder.WholeQueue(n.load().Queue, n.roll.Queue(), n.store.Saturated(), time.Now())
	}
	word := n.shedder.Word(queue, time.Now())
	n.roll.NoteShedding(!word.IsZero())
	return word
}

// promote has a partition saved first during someone's call about it. A sweeper's would promote them all.
func (n *Node) promote(ctx context.Context, from *wire.Session, p cluster.Partition) (_ context.Context, leave func()) {
	if classOf(from) != schedule.Page {
		return ctx, func() {}
	}
	end := n.shedder.Promote(p, time.Now())
	return liveness.Urgent(ctx), func() { end(time.Now()) }
}

// Uses returns how each class of the node's work is faring.
func (n *Node) Uses() []schedule.Use { return n.schedule.Uses() }

// classOf returns the class of a caller's reads.
func classOf(from *wire.Session) schedule.Class {
	switch {
	case from.Role&cluster.RoleAdmin != 0:
	case from.Role&cluster.RoleNode != 0:
		return schedule.Opening
	case from.Role&cluster.RoleSweeper != 0:
		return schedule.Sweep
	}
	return schedule.Page
}

// glanceOf is classOf for a call that takes a millisecond or so.
func glanceOf(from *wire.Session) schedule.Class {
	if class := classOf(from); class != schedule.Page {
		return class
	}
	return schedule.Glance
}

// handler answers a call.
type handler[Request, Reply any] = func(context.Context, *wire.Session, Request) (Reply, error)

// inTurn has a small call wait for its caller's class.
func inTurn[Request, Reply any](n *Node, handle handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, from *wire.Session, request Request) (reply Reply, err error) {
		err = n.schedule.Reading(glanceOf(from)).Do(ctx, func() (err error) {
			reply, err = handle(ctx, from, request)
			return err
		})
		return reply, err
	}
}
