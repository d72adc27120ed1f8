package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/capture/store/wal"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
)

var (
	intake  = wire.Method{ID: 1, Roles: cluster.AnyRole, MaxRequest: pack.MaxBytes}
	forward = wire.Method{ID: 2, Roles: cluster.AnyRole, MaxRequest: pack.MaxBytes}
	finish  = wire.Method{ID: 3, Roles: cluster.AnyRole}
)

// serve is the node. Its last call puts everything into blocks, so that regrouping is paid for.
func serve() {
	config, dir := must(cluster.Parse([]byte(os.Getenv("NODE")))), must(os.MkdirTemp("", "sharding-"))
	s := must(store.Open(store.Options{Dir: filepath.Join(dir, "store")}))
	keep := func(ctx context.Context, _ *wire.Session, packed []byte) ([]byte, error) {
		refused, err := s.Append(ctx, packed)
		if len(refused) > 0 {
			return nil, refused[0].Err
		}
		return nil, err
	}
	take, drain := keep, func() {}
	if *byServer {
		log, _, err := wal.Open(disk.OS(), dir, 0, nil)
		must(0, err)
		r := &regrouper{log: log, homes: make([]outbox, *nodes), peer: connect(config)}
		take, drain = r.take, r.forwardAll
		go func() {
			for range time.Tick(time.Second) {
				drain()
			}
		}()
	}
	server := wire.NewServer(cluster.NewView(config), nil)
	server.Handle(intake, take)
	server.Handle(forward, keep)
	server.Handle(finish, func(ctx context.Context, _ *wire.Session, _ []byte) ([]byte, error) {
		defer os.RemoveAll(dir)
		drain()
		err := s.Flush(ctx)
		return fmt.Append(nil, s.Stats().Records), err
	})
	must(0, server.Serve(context.Background(), must(net.FileListener(os.NewFile(3, "listener")))))
}

// regrouper is the first tier of sharding by server: it makes a sender's pack
// durable, and passes its runs on to their rooms' homes in large packs.
//
// In a cluster a node would forward a third of what it takes, to three homes
// each, and get as much from the others. Here it forwards all of it once, to itself.
type regrouper struct {
	log   *wal.Log
	homes []outbox
	peer  *wire.Peer
	turn  sync.Mutex
}

type outbox struct {
	sync.Mutex
	pack.Builder
}

var decoders = sync.Pool{New: func() any { return new(pack.Decoder) }}

func (r *regrouper) take(_ context.Context, _ *wire.Session, packed []byte) ([]byte, error) {
	if err := r.log.Append(1, packed); err != nil {
		return nil, err
	}
	decoder := decoders.Get().(*pack.Decoder)
	defer decoders.Put(decoder)
	runs, err := decoder.Decode(packed)
	for i := range runs {
		home := &r.homes[int(cluster.PartitionOf(runs[i].Room))%len(r.homes)]
		home.Lock()
		home.Add(&runs[i])
		home.Unlock()
	}
	return nil, err
}

func (r *regrouper) forwardAll() {
	r.turn.Lock()
	defer r.turn.Unlock()
	var calls sync.WaitGroup
	for i := range r.homes {
		home := &r.homes[i]
		if home.Lock(); home.Runs() > 0 {
			packed := home.Finish(nil)
			calls.Go(func() { must(r.peer.Call(context.Background(), forward, packed)) })
		}
		home.Unlock()
	}
	calls.Wait()
}
