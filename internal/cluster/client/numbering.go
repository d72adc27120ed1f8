package client

import (
	"context"
	"sync/atomic"

	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// numbering is the source.Numbering of a cluster's head.
type numbering struct {
	view  *view                // which gave the head
	alike atomic.Pointer[view] // the last that was found to number the records as it does

	outdated atomic.Bool
}

// IsOutdated implements source.Numbering.
func (n *numbering) IsOutdated() bool { return n.outdated.Load() }

// keepNumbering has a read that is under a head go by a newer view only if no record has moved in that.
// Otherwise it goes by the head's own, which serves for as long as the runs stay on the same nodes.
func keepNumbering(ctx context.Context, room string, try func(*view) error) func(*view) error {
	n, isUnder := source.NumberingOf(ctx).(*numbering)
	if !isUnder || n.view.room != room {
		return try
	}
	return func(v *view) error {
		if v == n.view || v == n.alike.Load() {
			return try(v)
		}
		moved := succession.Moved(n.view.logs, v.logs)
		if len(moved) == 0 {
			n.alike.Store(v)
			return try(v)
		}
		n.outdated.Store(true)
		if err := try(n.view); err == nil || ctx.Err() != nil {
			return err
		}
		return source.Moved(moved...)
	}
}

// hasAllOfItsHead reports whether a read is under a head, which has no more of a log than some view does.
func hasAllOfItsHead(ctx context.Context, room string, log *succession.Log) bool {
	n, isUnder := source.NumberingOf(ctx).(*numbering)
	if !isUnder || n.view.room != room {
		return false
	}
	then := succession.Find(n.view.logs, log.Replica)
	return then != nil && then.End <= log.End
}
