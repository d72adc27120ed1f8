package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wire"
)

// remote is a real node, reached over as many connections as there are senders.
type remote struct {
	peers []*wire.Peer
	next  atomic.Int64

	halfway   int64
	atHalfway func()
}

func openRemote(clusterFile string, senders int) (*remote, error) {
	config, err := cluster.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	r, view := new(remote), cluster.NewView(config)
	for range senders {
		r.peers = append(r.peers, wire.NewClient(view, wire.ClientOptions{}).Peer(view.Map().Nodes[0].Name))
	}
	return r, nil
}

func (r *remote) Append(ctx context.Context, pack []byte) ([]store.Refusal, error) {
	number := r.next.Add(1)
	if number == r.halfway {
		r.atHalfway()
	}
	body, err := r.peers[number%int64(len(r.peers))].Call(ctx, protocol.Append, pack)
	if err != nil {
		return nil, err
	}
	var reply protocol.AppendReply
	if err = protocol.Decode(body, &reply); err == nil && len(reply.Refused) > 0 {
		err = fmt.Errorf("the node refuses a run: %s", reply.Refused[0].Detail)
	}
	return nil, err
}

func (*remote) Close() error { return nil }

// measureNode loads a node, and takes its CPU over the last half of the corpus.
func (r run) measureNode(path string, senders int) error {
	node, err := openRemote(r.cluster, senders)
	if err != nil {
		return err
	}
	corpus, err := mapFile(path)
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(r.pid)
	if err != nil {
		return err
	}
	packs := int64(0)
	for in := field.NewReader(corpus); !in.Done(); packs++ {
		nextPack(&in)
	}
	var halfway procfs.ProcStat
	node.halfway, node.atHalfway = packs/2, func() { halfway, _ = process.Stat() }
	began := time.Now()
	records, waits, _, err := r.load(node, field.NewReader(corpus))
	if err != nil {
		return err
	}
	end, err := process.Stat()
	fmt.Printf("%.2fM records/s, answers %s, the node has %d MB and took %.0f ns a record\n",
		float64(records)/time.Since(began).Seconds()/1e6, spread(waits), end.ResidentMemory()>>20, (end.CPUTime()-halfway.CPUTime())*2e9/float64(records))
	return err
}
