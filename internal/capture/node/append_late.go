package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// Readers begin after a log's last expired position. So a late tail is saved only where the records
// after it wait for it (expiry.go), and its recorder is told of any part that came too late for that.
// The log first gets a trace of that part, since its hashes and cuts lack it.

// lateTail is a pack's run, of a log that has later ones.
type lateTail struct {
	store.Refusal
	lapsed     history.Pos // as in protocol.Succession
	isWithheld bool        // no home has taken it
}

// mayHide is store.Options.ClaimHides. Files outlast retention by a period, which covers a run that was opened within one.
func (n *Node) mayHide(encoded []byte, first history.Pos) bool {
	later, err := protocol.DecodeClaim(encoded)
	if err != nil || protocol.EpochPlus(later.Epoch, history.Period(n.view.Map().Retention)) > protocol.EpochAt(time.Now()) {
		return false
	}
	return !later.Closed || later.End >= first || (!later.Numbered && later.End > later.After)
}

// needsHomes reports whether the runs that may hide a tail can lie on other nodes, and expire there.
func (n *Node) needsHomes(tail lateTail) bool {
	if !tail.Exposed {
		return false
	}
	held, err := n.rooms.HoldingSince(tail.Behind.Room, nil, protocol.NoRuns)
	return err != nil || !held.Standing.Ready || !held.Standing.Settled || !n.view.Map().IsHome(cluster.PartitionOf(tail.Behind.Room), n.name)
}

// judgeTails finds how much of each tail no reader is shown.
func (n *Node) judgeTails(ctx context.Context, tails []lateTail, reply *protocol.AppendReply) error {
	const atOnce = 64
	judges, ctx := errgroup.WithContext(ctx)
	judges.SetLimit(atOnce)
	for i := range tails {
		if tails[i].Behind.Epoch != 0 {
			judges.Go(func() error { return n.judgeTail(ctx, &tails[i]) })
		}
	}
	if err := judges.Wait(); err != nil {
		return err
	}
	for _, t := range tails {
		if t.isWithheld {
			reply.Withheld = append(reply.Withheld, t.Index)
		} else if !t.OnlyClaimed || t.lapsed >= t.Positions.From {
			reply.Succeeded = append(reply.Succeeded, protocol.Succession{Span: t.Index, For: t.For, Lapsed: t.lapsed})
		}
	}
	return nil
}

func (n *Node) judgeTail(ctx context.Context, tail *lateTail) error {
	run := tail.Behind
	var homes []succession.Answer
	if n.needsHomes(*tail) {
		log := protocol.LogID{Room: run.Room, Replica: run.Replica}
		homes = n.cluster.BringHome(ctx, n.name, protocol.Part{Log: log, Epoch: run.Epoch, From: tail.Positions.From, To: tail.Positions.To})
		if tail.isWithheld = len(homes) == 0; tail.isWithheld {
			return nil
		}
	}
	n.store.AwaitCut(run.Room)
	held, err := n.rooms.Holding(run.Room, &run.Replica)
	answers := slices.Concat(homes, []succession.Answer{{Node: n.name, Holding: held}})
	log := succession.Find(succession.Resolve(answers), run.Replica)
	if log == nil || err != nil {
		return err
	}
	if tail.lapsed = log.Lapsed(run.Epoch); tail.lapsed < tail.Positions.From || n.view.Map().Level < protocol.OmissionLevel {
		return nil
	}
	var claims []store.Claim
	for _, claim := range log.Omissions(run.Epoch) {
		id := store.RunID{Room: run.Room, Replica: run.Replica, Epoch: claim.Epoch}
		claims = append(claims, store.Claim{RunID: id, Value: protocol.EncodeClaim(claim)})
	}
	return n.store.Claim(claims)
}
