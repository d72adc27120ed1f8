package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

const (
	// tailsPerCall is small enough that a large Open uses several of a node's cores.
	tailsPerCall = 256
	// A call for tails may take leastTailWait, tailWait for each, and a few times as long as the polls before it did.
	leastTailWait, tailWait = 30 * time.Millisecond, 2 * time.Millisecond
)

// tailQuestions is the runs whose tails some openings are likely to go on from, by the node to ask.
type tailQuestions map[string][]tailQuestion

type tailQuestion struct {
	part protocol.Part
	run  *succession.Run
}

// add puts a log's last record to any node that has just said that it holds it.
func (q tailQuestions) add(id protocol.LogID, log *succession.Log) {
	if len(log.Pieces) == 0 {
		return
	}
	run := log.Pieces[len(log.Pieces)-1].Run
	for _, i := range rand.Perm(len(run.Copies)) {
		if held := run.Copies[i]; held.Held.Has(run.Last.To) {
			part := protocol.Part{Log: id, Epoch: run.Epoch, From: held.Held[len(held.Held)-1].From, To: run.Last.To}
			q[held.Node] = append(q[held.Node], tailQuestion{part, run})
			return
		}
	}
}

// learnTails notes the nodes' answers in the runs. A log that gets none is read by itself, which
// also finds another node if this one has failed. Polled is how long the opening's polls have taken.
func (c *Client) learnTails(ctx context.Context, questions tailQuestions, polled time.Duration) {
	var calls sync.WaitGroup
	for node, all := range questions {
		for some := range slices.Chunk(all, tailsPerCall) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, min(leastTailWait+time.Duration(len(all))*tailWait+4*polled, quorumTimeout/2))
				defer cancel()
				c.askTails(ctx, node, some)
			})
		}
	}
	calls.Wait()
}

func (c *Client) askTails(ctx context.Context, node string, questions []tailQuestion) {
	parts := make([]protocol.Part, len(questions))
	for i, q := range questions {
		parts[i] = q.part
	}
	tails, err := protocol.Tails.Call(ctx, c.wire.Peer(node), parts)
	if err != nil || len(tails) != len(parts) {
		return
	}
	for i, q := range questions {
		q.run.Tail = tails[i]
	}
}
