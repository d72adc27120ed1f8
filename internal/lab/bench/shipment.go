package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/pack"
)

// maxUnanswered is how many shipments a node may owe one sender before it is passed over, and left to repair.
const maxUnanswered = 32

// shippedLog is a log as far as it is packed.
type shippedLog struct {
	id         protocol.LogID
	members    []string
	homes      []int // places among the map's nodes, the first home first
	epoch, tag uint64

	progress     history.Progress
	chain        history.ChainHash
	checkpointed int64 // the time of its last checkpoint, or else of its first record
}

func newShippedLog(log PackedLog, m *cluster.Map) shippedLog {
	l := shippedLog{
		id: protocol.LogID{Room: log.Room, Replica: log.Replica}, members: log.Members, epoch: protocol.EpochAt(time.Now()), tag: protocol.NewTag(rand.Uint64(), canon.Printed),
		progress: history.Progress{Cut: history.NewCut(new(history.Origins))}, chain: history.ChainStart(log.Room, log.Replica),
	}
	for _, home := range m.Homes(cluster.PartitionOf(log.Room)) {
		l.homes = append(l.homes, slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.Name == home.Name }))
	}
	return l
}

// extend chains a log's next records, and adds the checkpoints that a recorder would.
func (l *shippedLog) extend(next PackedRun, lap time.Duration) (pack.Run, error) {
	run := pack.Run{Room: l.id.Room, Replica: l.id.Replica, Epoch: l.epoch, First: next.First, Prev: l.chain, Contents: next.Contents}
	var chainer history.Chainer
	var record history.Record
	for i, content := range next.Contents {
		if err := record.ReadContent(content); err != nil {
			return run, err
		}
		record.Pos = next.First + history.Pos(i)
		if _, err := l.progress.Advance(&record); err != nil {
			return run, err
		}
		l.chain = chainer.Next(l.chain, record.Pos, content)
		if record.Pos == 1 {
			l.checkpointed = record.Time
		}
		if l.progress.CheckpointDue(&record, history.DefaultInterval) || time.Duration(record.Time-l.checkpointed) >= lap {
			run.Checkpoints, l.checkpointed = append(run.Checkpoints, l.progress.Checkpoint(l.chain)), record.Time
		}
	}
	run.Chain = l.chain
	return run, nil
}

func (s *clusterShipper) Pack(next []PackedRun) (Shipment, error) {
	runs, byNode := make([]pack.Run, len(next)), make([][]*pack.Run, len(s.m.Nodes))
	for i := range next {
		var err error
		log := &s.logs[next[i].Log]
		runs[i], err = log.extend(next[i], history.Lap(s.m.Retention))
		if err != nil {
			return nil, err
		}
		for _, node := range log.homes {
			byNode[node] = append(byNode[node], &runs[i])
		}
	}
	return &packedShipment{s, appendBodies(byNode)}, nil
}

// packedShipment has the body of each node's Append.
type packedShipment struct {
	from   *clusterShipper
	bodies [][]byte
}

func (p *packedShipment) Send(ctx context.Context) (bool, error) { return p.from.send(ctx, p.bodies) }

type packScratch struct {
	pack.Builder
	body []byte
}

var packScratches = sync.Pool{New: func() any { return new(packScratch) }}

func (p *packScratch) pack(runs []*pack.Run) []byte {
	for _, run := range runs {
		p.Add(run)
	}
	p.body = p.Finish(p.body[:0])
	return slices.Clone(p.body)
}

// appendBodies makes the body of each node's Append from the runs that it is a home to. Nodes with the same runs share one.
func appendBodies(byNode [][]*pack.Run) [][]byte {
	scratch := packScratches.Get().(*packScratch)
	defer packScratches.Put(scratch)
	bodies := make([][]byte, len(byNode))
	for node, runs := range byNode {
		if node > 0 && slices.Equal(runs, byNode[node-1]) {
			bodies[node] = bodies[node-1]
			continue
		}
		bodies[node] = scratch.pack(runs)
	}
	return bodies
}

type appendAnswer struct {
	node  int
	reply protocol.AppendReply
	err   error
}

// send returns once all nodes but one have acknowledged their bodies, so that two homes have each run.
func (s *clusterShipper) send(ctx context.Context, bodies [][]byte) (toAll bool, err error) {
	s.begun.Add(1)
	answers, sent := make(chan appendAnswer, len(bodies)), make([]bool, len(bodies))
	offer := func() {
		for node, body := range bodies {
			if !sent[node] && s.unanswered[node].Load() < maxUnanswered {
				sent[node] = true
				s.unanswered[node].Add(1)
				s.running.Go(func() { answers <- s.append(node, body) })
			}
		}
	}
	offer()
	retry := time.NewTicker(retryAfter)
	defer retry.Stop()
	for acknowledged := 0; acknowledged < len(bodies)-1; {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-retry.C:
			offer()
		case answer := <-answers:
			switch {
			case answer.err != nil:
				sent[answer.node] = false
			case len(answer.reply.Refused) > 0:
				return false, fmt.Errorf("%s refuses records: %s", s.m.Nodes[answer.node].Name, answer.reply.Refused[0].Detail)
			default:
				acknowledged++
			}
		}
	}
	s.saved.Add(1)
	return !slices.Contains(sent, false), nil
}

// append outlives its shipment, since the last copy is not waited for.
func (s *clusterShipper) append(node int, body []byte) appendAnswer {
	defer s.unanswered[node].Add(-1)
	encoded, err := s.client.Peer(s.m.Nodes[node].Name).Call(s.ctx, protocol.Append, body)
	answer := appendAnswer{node: node, err: err}
	if err == nil {
		answer.err = protocol.Decode(encoded, &answer.reply)
	}
	return answer
}
