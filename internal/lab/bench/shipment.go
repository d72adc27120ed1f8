package bench

import (
	"context"
	"encoding/binary"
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

// shippedLog is a log as far as it is packed.
type shippedLog struct {
	id         protocol.LogID
	members    []string
	homes      []int // places among the map's nodes, the first home first
	epoch, tag uint64

	progress     history.Progress
	chain        history.ChainHash
	basis        *pack.Basis
	time         int64 // of its last record
	checkpointed int64 // the time of its last checkpoint, or else of its first record
}

func newShippedLog(log PackedLog, m *cluster.Map) shippedLog {
	l := shippedLog{
		id: protocol.LogID{Room: log.Room, Replica: log.Replica}, members: log.Members, epoch: protocol.EpochAt(time.Now()), tag: protocol.NewTag(rand.Uint64(), canon.Printed),
		progress: history.Progress{Cut: history.NewCut(new(history.Origins))}, chain: history.ChainStart(log.Room, log.Replica), basis: new(pack.Basis),
	}
	for _, home := range m.Homes(cluster.PartitionOf(log.Room)) {
		l.homes = append(l.homes, slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.Name == home.Name }))
	}
	return l
}

// extend chains a log's next records, and adds the checkpoints that a recorder would.
func (l *shippedLog) extend(next PackedRun, chainer *history.Chainer, lap time.Duration) (pack.Run, error) {
	run := pack.Run{Room: l.id.Room, Replica: l.id.Replica, Epoch: l.epoch, First: next.First, Contents: next.Contents}
	var record history.Record
	for i, content := range next.Contents {
		if err := record.ReadContent(content); err != nil {
			return run, err
		}
		record.Pos = next.First + history.Pos(i)
		if _, err := l.progress.Advance(&record); err != nil {
			return run, err
		}
		if record.Pos == 1 {
			l.checkpointed = record.Time
		}
		if l.progress.CheckpointDue(&record, history.DefaultInterval) || time.Duration(record.Time-l.checkpointed) >= lap {
			run.Checkpoints, l.checkpointed = append(run.Checkpoints, l.progress.Checkpoint(history.ChainHash{})), record.Time
		}
	}
	run.Link(chainer, l.chain)
	l.chain, l.time = run.Chain, record.Time
	return run, nil
}

func (s *clusterShipper) Pack(next []PackedRun) (Shipment, error) {
	scratch, lap := packScratches.Get().(*packScratch), history.Lap(s.m.Retention)
	defer packScratches.Put(scratch)
	scratch.shortener.Reset()
	runs, byNode := make([]pack.Run, len(next)), make([][]*pack.Run, len(s.m.Nodes))
	for i := range next {
		var err error
		log := &s.logs[next[i].Log]
		runs[i], err = log.extend(next[i], &scratch.chainer, lap)
		if err != nil {
			return nil, err
		}
		if next[i].IsDoubted {
			log.basis.Doubt()
		}
		if s.m.Level >= protocol.ShortLevel {
			runs[i] = scratch.shortener.Shorten(&runs[i], log.basis, time.Unix(0, log.time), lap)
		}
		for _, node := range log.homes {
			byNode[node] = append(byNode[node], &runs[i])
		}
	}
	return &packedShipment{s, scratch.bodies(s, byNode)}, nil
}

// packedShipment has the body of each node's Append.
type packedShipment struct {
	from   *clusterShipper
	bodies [][]byte
}

func (p *packedShipment) Send(ctx context.Context) (bool, error) { return p.from.send(ctx, p.bodies) }

type packScratch struct {
	chainer   history.Chainer
	shortener pack.Shortener
	whole     pack.Builder
	short     pack.ShortBuilder
	body      []byte
}

var packScratches = sync.Pool{New: func() any { return new(packScratch) }}

func (p *packScratch) pack(from *clusterShipper, runs []*pack.Run) []byte {
	if from.m.Level >= protocol.ShortLevel {
		for _, run := range runs {
			p.short.Add(run)
		}
		p.body = p.short.Finish(p.body[:0], binary.LittleEndian.Uint64(from.session[:]))
	} else {
		for _, run := range runs {
			p.whole.Add(run)
		}
		p.body = p.whole.Finish(p.body[:0])
	}
	return slices.Clone(p.body)
}

// bodies makes the body of each node's Append from the runs that it is a home to. Nodes with the same runs share one.
func (p *packScratch) bodies(from *clusterShipper, byNode [][]*pack.Run) [][]byte {
	bodies := make([][]byte, len(byNode))
	for node, runs := range byNode {
		if node > 0 && slices.Equal(runs, byNode[node-1]) {
			bodies[node] = bodies[node-1]
			continue
		}
		bodies[node] = p.pack(from, runs)
	}
	return bodies
}
