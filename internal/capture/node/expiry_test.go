package node_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

const shortRetention = 20 * time.Second

func (r *rig) retain(retention time.Duration) {
	r.edit(func(m *cluster.Map) error { m.Retention = retention; return nil })
}

// trickle gives room r a few records each second, which soon expire, until stop is called. That returns the last position.
func (r *rig) trickle() (stop func() int) {
	r.retain(shortRetention)
	r.kill(r.names()...) // a node sizes its batches by the retention that it starts with
	r.start(r.names()...)
	r.awaitReady(r.names()...)
	rec, end := r.recorder("recorder"), make(chan int)
	r.save(rec, "r", 1, 7, "x")
	go func() {
		for n := 7; ; n += 7 {
			select {
			case end <- n:
				return
			case <-time.After(time.Second):
				give(rec, "r", n+1, n+7, "x")
			}
		}
	}()
	return func() int {
		defer func() { Check(rec.Close(r.soon())) }()
		return <-end
	}
}

// Every answer takes so long that retention mostly moves between a read's poll and its fetch.
func TestAReadThatOverlapsExpiryIsServedOrSaysExpired(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		defer r.trickle()()
		r.delay.Store(int64(300 * time.Millisecond))
		reads := map[string]func(context.Context, history.Pos) error{
			"records": func(ctx context.Context, expired history.Pos) error {
				_, err := r.client(r.admin).Read(ctx, "r", []source.Range{{Replica: "a", From: expired + 1, To: expired + 1}})
				return err
			},
			"checkpoint": func(ctx context.Context, expired history.Pos) error {
				at, err := r.client(r.admin).Checkpoint(ctx, "r", "a", expired)
				if err == nil && at.Pos != expired {
					return fmt.Errorf("it is at %d", at.Pos)
				}
				return err
			},
		}
		for what, read := range reads {
			moved := 0
			for range 60 {
				log := Must(r.reader.Head(r.soon(), "r")).Logs[0]
				Equal(r.T, "missing ranges", len(log.Missing), 0)
				err := read(r.soon(), log.Expired)
				if lacking, ok := errors.AsType[*source.MissingError](err); ok && !slices.ContainsFunc(lacking.Missing, func(m source.Missing) bool { return m.Reason != source.Expired }) {
					moved++
				} else if err != nil {
					r.Fatalf("%s after position %d: %v", what, log.Expired, err)
				}
			}
			if moved == 0 {
				r.Errorf("no read of %s overlapped a pass", what)
			}
		}
	})
}

func TestRebuiltIndexesKnowWhereRetentionBegins(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		stop := r.trickle()
		time.Sleep(3 * shortRetention)
		r.retain(time.Hour)
		end := stop()
		r.awaitWhole()
		for _, name := range r.names() {
			Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(name), protocol.None{})) // which puts all its records at rest
			r.kill(name)
			Check(r.hosts[name].fs.RemoveAll("data/index"))
			r.start(name)
			r.awaitWhole()
			expired := Must(r.reader.Logs(r.soon(), "r"))[0].Expired // the nodes' own may differ a little
			if expired == 0 || int(expired) > end-7*int(shortRetention/time.Second) {
				r.Fatalf("of %d records %d have expired", end, expired)
			}
			if got := r.describe(r.reader, "r"); !regexp.MustCompile(fmt.Sprintf(`^expired1-\d+ x\d+-%d closed$`, end)).MatchString(got) {
				r.Fatalf("the room is %q", got)
			}
		}
	})
}
