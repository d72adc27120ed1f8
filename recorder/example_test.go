package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/recorder"
)

// A server records each event as its replica applies it.
func Example() {
	dir, stop := startCluster() // as `splitpoint up --dir` would
	defer stop()

	rec, err := recorder.Open(recorder.Options{
		Cluster: filepath.Join(dir, "cluster.json"),
		Spool:   filepath.Join(dir, "spool"),
		OnError: func(err error) { log.Print(err) },
	})
	check(err)

	// This server is replica "a" of a room that "b" holds too.
	room, err := rec.Log("doc-42", "a", "a", "b")
	check(err)

	var likes []byte // the replica's state: one key, absent at first
	for seq := uint64(1); seq <= 3; seq++ {
		before := likes
		likes = fmt.Appendf(nil, `{"count":%d}`, seq)
		check(room.Append(&recorder.Event{
			ID:      history.ID{Origin: "alice", Seq: seq},
			Payload: []byte(`{"op":"add","key":"likes","n":1}`),
			Changes: []history.Change{{Key: "likes", Before: before, After: likes}},
		}))
	}

	check(rec.Close(context.Background()))
	fmt.Println("saved:", room.Saved())
	// Output: saved: 3
}

// A server lets the recorder check its replica's whole state, which it reads under the replica's own lock.
func ExampleLog_Watch() {
	dir, stop := startCluster()
	defer stop()
	rec, err := recorder.Open(recorder.Options{Cluster: filepath.Join(dir, "cluster.json"), Spool: filepath.Join(dir, "spool")})
	check(err)
	room, err := rec.Log("doc-42", "a")
	check(err)

	var (
		mu    sync.Mutex
		state = map[string][]byte{"likes": []byte(`{"count":6}`)}
		steps uint64 // one more for each event and each restore
	)
	// The stored room has alice's first 7 events, except for her 5th.
	check(room.Restore(&recorder.State{
		Values: state,
		Cut:    map[string]uint64{"alice": 7},
		Except: []recorder.Hole{{Origin: "alice", First: 5, Last: 5}},
	}))
	steps++

	reported := make(chan error, 1)
	check(room.Watch(10*time.Minute, func(_ context.Context, report recorder.Report) {
		mu.Lock()
		defer mu.Unlock()
		reported <- report(steps, &recorder.State{Values: state})
	}))

	check(<-reported)
	check(rec.Close(context.Background()))
	fmt.Println("saved:", room.Saved())
	// Output: saved: 2
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// startCluster runs two capture nodes in this process.
func startCluster() (dir string, stop func()) {
	dir, err := os.MkdirTemp("", "splitpoint-example-")
	addrs, addrErr := launch.FreeAddrs(2)
	check(errors.Join(err, addrErr))
	nodes := []cluster.Node{{Name: "node-1", Addr: addrs[0]}, {Name: "node-2", Addr: addrs[1]}}
	check(clusterdir.Create(dir, &cluster.Map{Nodes: nodes}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, node := range nodes {
		options := host.Options{Dir: filepath.Join(dir, node.Name), Metrics: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler), OnReady: func() {}}
		running.Go(func() { check(host.RunNode(ctx, host.NodeOptions{Options: options})) })
	}
	return dir, func() {
		cancel()
		running.Wait()
		check(os.RemoveAll(dir))
	}
}
