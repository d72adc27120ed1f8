package recorder_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/recorder"
)

// slowNodes are three nodes that keep nothing, and take their time over each pack.
type slowNodes struct {
	sink
	m     *cluster.Map
	delay func(node string) time.Duration
	cut   atomic.Bool
}

func (s *slowNodes) ID() string        { return "slow" }
func (s *slowNodes) Map() *cluster.Map { return s.m }

func (s *slowNodes) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if s.cut.Load() {
		return nil, wire.ErrUnreachable
	}
	if method == protocol.Append {
		if err := wait.For(ctx, s.delay(node)); err != nil {
			return nil, err
		}
	}
	return s.sink.Call(ctx, method, body)
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// A server's 750 logs take a minute of traffic, with ever new keys, 100 origins
// each, one hot log and some large payloads. What waits must wait in the spool.
func TestMemoryIsBounded(t *testing.T) {
	const mib = 1 << 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // each processor may keep a compressor
	for name, c := range map[string]struct {
		usual, third time.Duration
		cut          bool
		limit        int
	}{
		"healthy":              {usual: time.Millisecond, third: time.Millisecond, limit: 32 * mib},
		"pushed back":          {usual: 5 * time.Second, third: 5 * time.Second, limit: 56 * mib},
		"one node never heard": {usual: time.Millisecond, third: time.Hour, limit: 48 * mib},
		"cut off":              {usual: time.Second, third: time.Second, cut: true, limit: 96 * mib},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := &slowNodes{m: newModel(3).Map(), delay: func(node string) time.Duration {
					if node == "n3" {
						return c.third
					}
					return c.usual
				}}
				runtime.GC() // the second collection empties the pools
				before, peak := liveHeap(), 0
				rec, logs := openLogs(t, nodes, 750)
				serve(t, logs, func(second int) {
					nodes.cut.Store(c.cut && second >= 2 && second < 50)
					peak = max(peak, liveHeap()-before)
				})
				if err := rec.Close(t.Context()); err != nil {
					t.Fatal(err)
				}
				if t.Logf("%.1f MiB", float64(peak)/mib); peak > c.limit {
					t.Errorf("the recorder took %d MiB, want at most %d", peak/mib, c.limit/mib)
				}
			})
		})
	}
}

// serve appends 3,000 records a second for a minute, and calls back every second.
func serve(t *testing.T, logs []*recorder.Log, after func(second int)) {
	const origins = 100
	random, counts := rand.New(rand.NewPCG(1, 1)), make([]uint64, len(logs))
	usual, large := []byte(`"`+strings.Repeat("text ", 80)+`"`), []byte(`"`+strings.Repeat("text ", 100_000)+`"`)
	for n := range 180_000 {
		log, payload := random.IntN(len(logs))*min(1, n%5), usual
		if n%2003 == 0 {
			payload = large
		}
		r := history.Record{
			ID:      history.ID{Origin: fmt.Sprint("client-", counts[log]%origins), Seq: 1 + counts[log]/origins},
			Payload: payload, Changes: []history.Change{{Key: fmt.Sprint("key-", n), After: fmt.Append(nil, random.Uint32())}}, Stamped: true,
		}
		if counts[log]++; logs[log].AppendRecord(&r) != nil {
			t.Fatal("a record was refused")
		}
		if n%30 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if n%3000 == 0 {
			after(n / 3000)
		}
	}
}
