package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// overload has some nodes shed all that they may, until the end.
func (r *rig) overload(names ...string) (end func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var feeling sync.WaitGroup
	feeling.Go(func() {
		for wait.For(ctx, 50*time.Millisecond) == nil {
			for _, name := range names {
				r.hosts[name].node.FeelQueue(time.Minute)
			}
		}
	})
	time.Sleep(15 * time.Second)
	return func() { cancel(); feeling.Wait() }
}

// roomNear returns a room whose partition is among the first or the last sixteenth.
func roomNear(isLast bool, prefix string) string {
	for i := 0; ; i++ {
		room := fmt.Sprint(prefix, i)
		if sixteenth := cluster.PartitionOf(room) / (cluster.Partitions / 16); isLast && sixteenth == 15 || !isLast && sixteenth == 0 {
			return room
		}
	}
}

func TestPastCapacitySomeRoomsWaitUntilTheyAreAskedAbout(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		servers := map[string]*recorder.Recorder{"a": r.recorder("one"), "b": r.recorder("two")}
		current, asked, other := roomNear(false, "current"), roomNear(true, "asked"), roomNear(true, "other")
		logs := map[string]*recorder.Log{}
		write := func(n int) {
			for _, room := range []string{current, asked, other} {
				for replica, server := range servers {
					logs[room] = Must(server.Log(room, replica, "a", "b"))
					addOne(logs[room], n, n)
				}
			}
		}
		saved := func() string { return fmt.Sprint(logs[current].Saved(), logs[asked].Saved(), logs[other].Saved()) }
		write(1)
		end := r.overload("n0")
		write(2)
		time.Sleep(time.Second)
		Equal(r.T, "saved while one node is slow", saved(), "2 2 2")
		end()

		end = r.overload(r.names()...)
		write(3)
		time.Sleep(30 * time.Second)
		sweeper := r.client(Must(r.admin.Authority.Issue("sweeper", cluster.RoleSweeper|cluster.RoleReader, r.admin.Map)))
		for _, name := range r.names() {
			Must(protocol.Head.Call(r.soon(), sweeper.Wire().Peer(name), protocol.HeadRequest{Rooms: []string{other}}))
		}
		time.Sleep(5 * time.Second)
		Equal(r.T, "saved past capacity", saved(), "3 2 2")

		began := time.Now()
		answer := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: asked, Reducer: kv.Reducer{}}))
		Equal(r.T, "the answer", answer.Outcome, report.Agree)
		Equal(r.T, fmt.Sprint("it is prompt, after ", time.Since(began)), time.Since(began) < 500*time.Millisecond, true)
		Equal(r.T, "saved once it is given", saved(), "3 3 2")

		end()
		time.Sleep(15 * time.Second)
		Equal(r.T, "saved afterwards", saved(), "3 3 3")
	})
}
