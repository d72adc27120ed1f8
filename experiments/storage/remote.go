package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
)

// sender is one connection to a real node, and its share of the corpus.
type sender struct {
	peer  *wire.Peer
	packs []timedPack
	ends  map[[2]string]*end // by room and replica
}

type timedPack struct {
	at      time.Duration
	records int
	packed  []byte
}

// end is where a log has got to.
type end struct {
	pos   history.Pos
	chain history.ChainHash
}

// tally is what was saved since the last report.
type tally struct {
	mu      sync.Mutex
	records int
	waits   []time.Duration // from when each pack was due
}

// measureNode sends the corpus to a node, so many times over, and reports on each half of each round.
func (r run) measureNode(path string, t traffic) error {
	config, err := cluster.Load(r.cluster)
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
	senders, view := make([]sender, t.senders), cluster.NewView(config)
	var length time.Duration
	for i, in := 0, field.NewReader(corpus); !in.Done(); i++ {
		var p timedPack
		p.at, p.records, p.packed = nextPack(&in)
		senders[i%t.senders].packs, length = append(senders[i%t.senders].packs, p), p.at
	}
	var saved tally
	sending, ctx := errgroup.WithContext(context.Background())
	began := time.Now()
	for _, s := range senders {
		s.peer, s.ends = wire.NewClient(view, wire.ClientOptions{}).Peer(view.Map().Nodes[0].Name), map[[2]string]*end{}
		sending.Go(func() error {
			for round := range r.rounds {
				for _, p := range s.packs {
					due := began.Add(time.Duration(float64(time.Duration(round)*length+p.at) / r.speed))
					if err := s.send(ctx, p, due, r.rounds > 1, &saved); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	every, cpuBefore := time.Duration(float64(length/2)/r.speed), 0.0
	for i := 1; i <= 2*r.rounds && ctx.Err() == nil; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * every)))
		now, err := process.Stat()
		if err != nil {
			return err
		}
		saved.mu.Lock()
		if slices.Sort(saved.waits); saved.records > 0 {
			fmt.Printf("%4.0f s: %.2fM records/s, answers p50 %v p99 %v, the node has %d MB and took %.0f ns a record\n",
				time.Since(began).Seconds(), float64(saved.records)/every.Seconds()/1e6, percentile(saved.waits, 50), percentile(saved.waits, 99),
				now.ResidentMemory()>>20, (now.CPUTime()-cpuBefore)*1e9/float64(saved.records))
		}
		saved.records, saved.waits, cpuBefore = 0, nil, now.CPUTime()
		saved.mu.Unlock()
	}
	return sending.Wait()
}

func percentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[len(sorted)*percent/100].Round(time.Millisecond)
}

func (s *sender) send(ctx context.Context, p timedPack, due time.Time, repack bool, saved *tally) (err error) {
	if repack {
		if p.packed, err = s.continueLogs(p.packed); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(due))
	body, err := s.peer.Call(ctx, protocol.Append, p.packed)
	if err != nil {
		return err
	}
	var reply protocol.AppendReply
	if err = protocol.Decode(body, &reply); err == nil && len(reply.Refused) > 0 {
		err = fmt.Errorf("the node refuses a run: %s", reply.Refused[0].Detail)
	}
	saved.mu.Lock()
	defer saved.mu.Unlock()
	saved.records, saved.waits = saved.records+p.records, append(saved.waits, time.Since(due))
	return err
}

type repacker struct {
	pack.Decoder
	pack.Builder
}

var (
	memo      = pack.NewMemo(16 << 20)
	repackers = sync.Pool{New: func() any { return &repacker{Decoder: pack.Decoder{Memo: memo}} }}
)

// continueLogs moves a pack's runs to the ends of their logs. Their events
// repeat in each round and their checkpoints are made up, which a node doesn't mind.
func (s *sender) continueLogs(packed []byte) ([]byte, error) {
	x := repackers.Get().(*repacker)
	defer repackers.Put(x)
	runs, err := x.Decode(packed)
	for i := range runs {
		run := &runs[i]
		e := s.ends[[2]string{run.Room, run.Replica}]
		if e == nil {
			e = &end{chain: run.Prev}
			s.ends[[2]string{strings.Clone(run.Room), strings.Clone(run.Replica)}] = e
		}
		run.First, run.Prev, run.Checkpoints = e.pos+1, e.chain, nil
		for n, content := range run.Contents {
			_, ownTime := history.SplitContent(content)
			e.pos++
			if e.chain = e.chain.Link(e.pos, run.Bodies[n], ownTime); e.pos%history.DefaultInterval == 0 {
				run.Checkpoints = append(run.Checkpoints, history.Checkpoint{Pos: e.pos, Chain: e.chain})
			}
		}
		run.Chain = e.chain
		x.Add(run)
	}
	return x.Finish(make([]byte, 0, len(packed)*9/8)), err
}
