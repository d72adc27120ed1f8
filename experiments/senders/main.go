// Senders measures the sending side of `splitpoint-lab bench load` alone: the
// generator and real recorders, over TLS, against nodes that keep nothing. See
// journal/recorder-cost.md.
//
//	splitpoint init --dir c node-1=127.0.0.1:7401 node-2=127.0.0.1:7402 node-3=127.0.0.1:7403
//	go run ./experiments/senders --dir c --serve [--mb-per-second 15] &
//	go run ./experiments/senders --dir c --rate 200000 --senders 64 --rooms 9600
//
// Without --dir it measures the generator alone.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/recorder"
)

var (
	dir      = pflag.String("dir", "", "the cluster's folder")
	serve    = pflag.Bool("serve", false, "be the nodes")
	speed    = pflag.Float64("mb-per-second", 0, "how fast a node takes packs (default: at once)")
	profiles = pflag.String("profiles", "", "serve /debug/pprof at this address")
)

func main() {
	var traffic bench.Traffic
	traffic.AddFlags(pflag.CommandLine)
	pflag.Parse()
	if *profiles != "" {
		go func() { log.Print(http.ListenAndServe(*profiles, nil)) }()
	}
	run := func() error { return send(traffic) }
	if *serve {
		run = serveAll
	}
	if err := run(); err != nil && !errors.Is(err, errNothingKept) {
		log.Fatal(err)
	}
}

func send(traffic bench.Traffic) error {
	var target bench.Target = nowhere{}
	if *dir != "" {
		spools, err := os.MkdirTemp("", "spools-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(spools)
		if target, err = bench.NewCluster(recorder.Options{Cluster: filepath.Join(*dir, clusterdir.RecorderFile), Spool: spools}, nil); err != nil {
			return err
		}
	}
	_, err := bench.Load(context.Background(), bench.Output{Figures: os.Stdout, Narration: os.Stderr}, traffic, unreadable{target}, bench.Meter{})
	return err
}

var errNothingKept = errors.New("nothing was kept")

type unreadable struct{ bench.Target }

func (unreadable) ReadBack(context.Context, []string) (map[bench.LogName]*bench.Tally, error) {
	return nil, errNothingKept
}

// nowhere is a target that saves at once.
type nowhere struct{ bench.Target }

func (nowhere) NewSender() (bench.Sender, error)               { return nowhere{}, nil }
func (nowhere) Log(bench.LogName, []string) (bench.Log, error) { return nowhere{}, nil }
func (nowhere) Close(context.Context) error                    { return nil }
func (nowhere) AppendRecord(*history.Record) error             { return nil }
func (nowhere) Saved() history.Pos                             { return history.MaxPos }

func serveAll() error {
	folders, _ := filepath.Glob(filepath.Join(*dir, "*", clusterdir.NodeFile))
	group, ctx := errgroup.WithContext(context.Background())
	for _, file := range folders {
		group.Go(func() error { return serveNode(ctx, file) })
	}
	return group.Wait()
}

func serveNode(ctx context.Context, file string) error {
	config, err := cluster.Load(file)
	if err != nil {
		return err
	}
	view := cluster.NewView(config)
	node, _ := view.Map().Node(config.Name)
	listener, err := net.Listen("tcp", node.Addr)
	if err != nil {
		return fmt.Errorf("%s: %w", config.Name, err)
	}
	server, turn := wire.NewServer(view, nil), make(chan struct{}, 1)
	var owed atomic.Int64 // time that the node has yet to spend
	server.HandleOrdered(protocol.Append, func(r *wire.Request) {
		if *speed > 0 {
			turn <- struct{}{}
			if owed.Add(int64(float64(len(r.Body))*1e3 / *speed)) > int64(5*time.Millisecond) {
				time.Sleep(time.Duration(owed.Swap(0)))
			}
			<-turn
		}
		r.Reply(protocol.Encode(protocol.AppendReply{}), nil)
	})
	protocol.Open.Handle(server, func(_ context.Context, _ *wire.Session, r protocol.OpenRequest) (protocol.OpenReply, error) {
		return protocol.OpenReply{Logs: make([]protocol.Opened, len(r.Logs))}, nil
	})
	protocol.Declare.Handle(server, func(_ context.Context, _ *wire.Session, r protocol.DeclareRequest) (protocol.DeclareReply, error) {
		return protocol.DeclareReply{Logs: make([]protocol.Outcome, len(r.Logs))}, nil
	})
	protocol.Vouch.Handle(server, func(ctx context.Context, _ *wire.Session, r protocol.VouchRequest) (protocol.VouchReply, error) {
		if r.Echo.Serial > 0 {
			_ = wait.For(ctx, 2*time.Second)
		}
		return protocol.VouchReply{Token: protocol.Token{Serial: r.Echo.Serial + 1}}, nil
	})
	return server.Serve(ctx, listener)
}
