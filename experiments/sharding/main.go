// Sharding measures what one node of a large cluster spends on a record, when
// recorders shard by room and when they shard by server. The node is a process
// of its own, with the real wire, pack and store code, and gets packs of the
// size that it would get in a cluster of -nodes. See journal/sharding.md.
//
//	go run ./experiments/sharding -nodes 50 -flush 75ms [-by-server]
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/lab/sim"
)

// Today's peak and ten times it have the same rates for a sender and for a room.
const (
	senderRate = 1_250_000 / 400.0
	roomRate   = 1_250_000 / 60_000.0
	copies     = 3
	replicas   = 4
	nodeName   = "n"
)

var (
	nodes    = flag.Int("nodes", 50, "the size of the cluster that the node is part of")
	flush    = flag.Duration("flush", 75*time.Millisecond, "the senders' flush interval")
	byServer = flag.Bool("by-server", false, "send to the sender's three nodes, which regroup by room later")
	rate     = flag.Float64("rate", 150_000, "copies of records that the node gets a second")
	duration = flag.Duration("duration", 20*time.Second, "how long")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	if flag.Parse(); os.Getenv("NODE") != "" {
		serve()
		return
	}
	share := copies / float64(*nodes) // of a sender's records, what one node gets
	if *byServer {
		share = 1
	}
	senders, records := makePacks(int(*rate / (senderRate * share)))

	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	admin, configs, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: nodeName, Addr: listener.Addr().String()}}})
	must(0, err)
	node := exec.Command(must(os.Executable()), os.Args[1:]...)
	node.Env = append(os.Environ(), "GOMAXPROCS=4", "GOGC=60", "NODE="+string(configs[0].Marshal()))
	node.ExtraFiles, node.Stderr = []*os.File{must(listener.(*net.TCPListener).File())}, os.Stderr
	must(0, node.Start())

	var sending sync.WaitGroup
	var packs, bytes int
	for _, s := range senders {
		sending.Go(func() { send(admin, s) })
		for _, p := range s {
			packs, bytes = packs+min(len(p), 1), bytes+len(p)
		}
	}
	sending.Wait()
	if stored := string(must(connect(admin).Call(context.Background(), finish, nil))); stored != fmt.Sprint(records) {
		panic(fmt.Sprintf("sent %d records, and the store has %s", records, stored))
	}
	must(0, node.Process.Kill())
	_ = node.Wait()
	cpu := node.ProcessState.UserTime() + node.ProcessState.SystemTime()
	fmt.Printf("%d nodes, by server %v, flush %v: %d senders, %.0f records a pack, %.0f B a record, %.2f us of the node a record\n",
		*nodes, *byServer, *flush, len(senders), float64(records)/float64(packs), float64(bytes)/float64(records), cpu.Seconds()*1e6/float64(records))
}

func connect(config *cluster.Config) *wire.Peer {
	return wire.NewClient(cluster.NewView(config), wire.ClientOptions{}).Peer(nodeName)
}

func send(config *cluster.Config, packs [][]byte) {
	peer, start := connect(config), time.Now().Add(rand.N(*flush))
	for i, p := range packs {
		if time.Sleep(time.Until(start.Add(time.Duration(i) * *flush))); p != nil {
			must(peer.Call(context.Background(), intake, p))
		}
	}
}

// makePacks returns each sender's pack for each flush, or nil where it has none.
func makePacks(senders int) (packs [][][]byte, records int) {
	type log struct {
		run    pack.Run
		sender int
	}
	configs := sim.Zipf(sim.Config{Room: "r", Seed: 1, Start: time.Now(), Keys: 200, Replicas: replicas, Sizes: sim.Mixed}, int(*rate/roomRate), 0.7)
	total := 0.0
	for _, config := range configs {
		total += config.Rate * replicas
	}
	rooms, logs := make([]*sim.Room, len(configs)), make([][replicas]log, len(configs))
	for i, config := range configs {
		config.Rate *= *rate / total
		rooms[i] = must(sim.NewRoom(config))
		for r, replica := range rooms[i].Replicas() {
			run := pack.Run{Room: config.Room, Replica: replica, Epoch: 1, First: 1, Chain: history.ChainStart(config.Room, replica)}
			logs[i][r] = log{run, (i*replicas + r) % senders}
		}
	}
	var chainer history.Chainer
	packs = make([][][]byte, senders)
	builders := make([]pack.Builder, senders)
	for now := *flush; now <= *duration; now += *flush {
		for i, room := range rooms {
			must(0, room.Advance(now, func(replica int, r *history.Record) error {
				run, content := &logs[i][replica].run, r.AppendContent(nil)
				if len(run.Contents) == 0 {
					run.First, run.Prev = r.Pos, run.Chain
				}
				run.Contents, run.Chain, records = append(run.Contents, content), chainer.Next(run.Chain, r.Pos, content), records+1
				return nil
			}))
			for r := range logs[i] {
				if l := &logs[i][r]; len(l.run.Contents) > 0 {
					builders[l.sender].Add(&l.run)
					l.run.Contents = l.run.Contents[:0]
				}
			}
		}
		var packing sync.WaitGroup
		for s := range builders {
			if packs[s] = append(packs[s], nil); builders[s].Runs() > 0 {
				packing.Go(func() { packs[s][len(packs[s])-1] = builders[s].Finish(nil) })
			}
		}
		packing.Wait()
	}
	return packs, records
}
