package node

import (
	"context"
	"errors"
	"runtime/pprof"

	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// riderTailBytes is the most that a Look decodes for a tail, since a pack's acknowledgement waits for it.
const riderTailBytes = 256 << 10

var (
	errRidersTooSoon = errors.New("nodes take riders only after `admin upgrade`")
	ridersLabel      = pprof.WithLabels(context.Background(), pprof.Labels(wire.ProfileLabel, "recorder/riders"))
)

// beginWithRiders is beginAppend for any request. The riders' errands run beside the pack, and so as a rule share its fsync.
func (n *Node) beginWithRiders(from *wire.Session, body []byte) (wire.Job, error) {
	if !protocol.HasRiders(body) {
		return n.beginAppend(from, body)
	}
	riders, pack, err := n.admitRiders(from, body)
	if err != nil {
		return wire.Job{}, err
	}
	job := wire.Job{Finish: func(context.Context) ([]byte, error) { return nil, nil }}
	if len(pack) > 0 {
		if job, err = n.beginAppend(from, pack); err != nil {
			return job, err
		}
	}
	errands := make(chan protocol.RidersReply, 1)
	from.Go(func() {
		pprof.SetGoroutineLabels(ridersLabel)
		var reply protocol.RidersReply
		defer func() { errands <- reply }()
		reply = n.runErrands(from.Context(), riders)
	})
	finishPack := job.Finish
	job.Finish = func(ctx context.Context) ([]byte, error) { return joinReplies(ctx, finishPack, errands) }
	return job, nil
}

func (n *Node) admitRiders(from *wire.Session, body []byte) (riders []protocol.Rider, pack []byte, err error) {
	level := n.view.Map().Level
	if level < protocol.RiderLevel {
		return nil, nil, errRidersTooSoon
	}
	riders, pack, err = protocol.SplitRiders(body)
	for i := range riders {
		r := &riders[i]
		r.LogClaim.Claim = r.LogClaim.Claim.ByRecorder(level)
		if from.CheckRoom(r.LogClaim.Log.Room) != nil {
			r.Errand = 0 // it is left undone, and a coordinator then refuses that log alone
		}
	}
	return riders, pack, err
}

// joinReplies finishes a pack, and waits for its riders without holding up other sessions' packs.
func joinReplies(ctx context.Context, finishPack func(context.Context) ([]byte, error), errands chan protocol.RidersReply) ([]byte, error) {
	packReply, err := finishPack(ctx)
	join := func(context.Context) ([]byte, error) {
		reply := <-errands
		reply.Pack = packReply
		return protocol.Encode(reply), nil
	}
	switch rest, isDetour := errors.AsType[wire.Detour](err); {
	case isDetour:
		return nil, wire.Detour(func(ctx context.Context) ([]byte, error) { return joinReplies(ctx, rest, errands) })
	case err != nil:
		return nil, err
	case len(errands) == 0:
		return nil, wire.Detour(join)
	}
	return join(ctx)
}

// runErrands answers no rider if it can't acknowledge their claims.
func (n *Node) runErrands(ctx context.Context, riders []protocol.Rider) (reply protocol.RidersReply) {
	replies := make([]protocol.RiderReply, len(riders))
	claims := make([]protocol.LogClaim, 0, len(riders))
	for i := range riders {
		r := &riders[i]
		if r.Errand == protocol.Tell || r.Errand == protocol.Enter && n.lacksRun(&r.LogClaim) {
			replies[i] = protocol.RiderReply{Saved: true, Done: true}
			claims = append(claims, r.LogClaim)
		}
	}
	n.roll.NoteOpenings(claims)
	var err error
	if reply.Incarnations, err = n.acknowledge(func() error { return n.saveClaims(claims) }); err != nil {
		return reply
	}
	for i := range riders {
		switch r := &riders[i]; {
		case r.Errand == protocol.Look:
			replies[i] = n.look(ctx, &r.LogClaim)
		case r.Errand == protocol.Enter && replies[i].Done:
			replies[i] = n.entered(&r.LogClaim)
		}
	}
	reply.Map, reply.Riders = n.view.Map().Version, replies
	return reply
}

func (n *Node) lacksRun(c *protocol.LogClaim) bool {
	held, err := n.rooms.HoldingSince(c.Log.Room, &c.Log.Replica, c.Claim.Epoch)
	return err == nil && holdings.FindLog(held, c.Log.Replica).Run(c.Claim.Epoch) == nil
}

// speaksAsHome reports whether the node is one of a room's homes, and a holding has all that it has ever had to know.
func (n *Node) speaksAsHome(room string, s protocol.Standing) bool {
	m := n.view.Map()
	return s.Ready && s.Settled && s.Map == m.Version && m.IsHome(cluster.PartitionOf(room), n.name)
}

func (n *Node) look(ctx context.Context, c *protocol.LogClaim) protocol.RiderReply {
	held, since, err := n.rooms.HoldingToOpen(c.Log, true) // or its answer counts for nothing
	if err != nil || !n.speaksAsHome(c.Log.Room, held.Standing) {
		return protocol.RiderReply{}
	}
	opening := &protocol.Opening{Log: c.Log, Epoch: c.Claim.Epoch, Follows: since, Restores: c.Claim.Restored > 0}
	return succession.Look(ctx, holdings.FindLog(held, c.Log.Replica), opening, func(run *succession.Run) (tail protocol.Tail, err error) {
		tail.Since, tail.At, err = n.store.Tail(holdings.RunID(c.Log, run.Epoch), run.Last.From, run.Last.To, riderTailBytes)
		return tail, err
	})
}

// entered answers for a claim that is saved here.
func (n *Node) entered(c *protocol.LogClaim) protocol.RiderReply {
	held, err := n.rooms.HoldingSince(c.Log.Room, &c.Log.Replica, c.Since)
	log := holdings.FindLog(held, c.Log.Replica)
	own := log.Run(c.Claim.Epoch)
	stands := own != nil && own.Claim.Tag == c.Claim.Tag
	return protocol.RiderReply{Saved: true, Done: err == nil && stands && n.speaksAsHome(c.Log.Room, held.Standing), Others: succession.DigestOthers(log, c.Claim.Epoch)}
}
