package node

import (
	"context"

	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// load is what the scheduler goes by.
func (n *Node) load() (load schedule.Load) {
	if s := n.loaded.Load(); s != nil {
		load.Queue, load.PackTime = s.Waits()
	}
	load.OpeningsQueue = n.cluster.IsBacklogged()
	return load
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

// handler answers a call.
type handler[Request, Reply any] = func(context.Context, *wire.Session, Request) (Reply, error)

// inTurn has a small call wait for its caller's class.
func inTurn[Request, Reply any](n *Node, handle handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, from *wire.Session, request Request) (reply Reply, err error) {
		err = n.schedule.Reading(classOf(from)).Do(ctx, func() (err error) {
			reply, err = handle(ctx, from, request)
			return err
		})
		return reply, err
	}
}
