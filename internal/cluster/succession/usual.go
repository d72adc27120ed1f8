package succession

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Look is one home's answer to protocol.Look, from what it alone holds of a log. It is Done only in the usual case, where that home
// has the last record, and no other node's facts could change the answer but a run that this one lacks. Tail tells a run's.
//
// If the opening Follows a run, the log is held only from there on, as for ResolveSince. A run that counts its positions
// and has records lies past all before it, so it is enough to go on from.
func Look(ctx context.Context, held protocol.Log, o *protocol.Opening, tail func(run *Run) (protocol.Tail, error)) (reply protocol.RiderReply) {
	reply.Since, reply.Others = o.Follows, DigestOthers(held, o.Epoch)
	if len(held.Runs) == 0 {
		reply.Done = true
		return reply
	}
	if held.Runs[len(held.Runs)-1].Claim.Epoch >= o.Epoch {
		return reply
	}
	l := ResolveSince([]Answer{{Holding: protocol.Holding{Logs: []protocol.Log{held}}}}, o.Follows)[0]
	if reply.Unended = slices.ContainsFunc(l.Open, (*Run).written); reply.Unended {
		return reply
	}
	if len(l.Pieces) == 0 || slices.ContainsFunc(l.Runs, func(r *Run) bool { return !r.isFinal() }) || l.Settle(ctx, NoReads{}, o.Log.Room) != nil {
		return reply
	}
	if spent := l.Spent(); spent.Oldest > l.oldest || spent.Before > 0 { // only a coordinator may say so
		return reply
	}
	if last := l.Pieces[len(l.Pieces)-1].Run; !o.Restores {
		var err error
		if last.Tail, err = tail(last); err != nil {
			return reply
		}
	}
	opened, _, err := l.Begin(ctx, NoReads{}, o, false, 1)
	if reply.Done = err == nil; reply.Done {
		reply.Opened = &opened
	}
	return reply
}

// isFinal reports whether a run has automatic positions, is closed, and is at hand up to its end.
func (r *Run) isFinal() bool { return r.counts() && !r.Fencing && r.Closed && r.Last.To == r.End }

// DigestOthers digests where a log's runs end, but for that of one epoch.
func DigestOthers(held protocol.Log, epoch uint64) uint64 {
	var ends []byte
	for i := range held.Runs {
		if c := &held.Runs[i].Claim; c.Epoch != epoch {
			ends = binary.AppendUvarint(binary.BigEndian.AppendUint64(ends, c.Epoch), uint64(c.End))
		}
	}
	return xxh3.Hash(ends)
}

// ErrNoReads is the error of NoReads.
var ErrNoReads = errors.New("the answer takes records to be read")

// NoReads is a Store for work that others wait for, and that has a slower way to fall back on.
type NoReads struct{}

// Spans implements Store.
func (NoReads) Spans(context.Context, []Need) ([]history.Span, error) { return nil, ErrNoReads }

// Checkpoint implements Store.
func (NoReads) Checkpoint(context.Context, []Need, bool) (history.Checkpoint, error) {
	return history.Checkpoint{}, ErrNoReads
}
