package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/source"
)

// change issues the next map, and tells only the reader.
func (r *rig) change(edit func(*cluster.Map)) {
	next := r.reader.Map().Next()
	edit(next)
	Check(r.admin.Authority.Sign(next))
	Check(r.reader.Wire().View().Adopt(next.Signed()))
}

func TestRoomsMoveWithTheMap(t *testing.T) {
	const rooms = 30
	withCluster(t, 8, func(r *rig) {
		rec, stale := r.recorder("recorder"), r.client(r.admin)
		round := func(n int) {
			r.Helper()
			for i := range rooms {
				give(rec, fmt.Sprint("room ", i), 10*n-9, 10*n, "x")
			}
			Check(rec.Flush(r.soon()))
			for i := range rooms {
				r.expect(fmt.Sprint("room ", i), fmt.Sprintf("x1-%d live", 10*n))
			}
		}
		round(1)
		// The nodes can't repair each other, so nothing moves, and one is down besides.
		for _, name := range r.names() {
			r.cut(name, slices.DeleteFunc(r.names(), func(other string) bool { return other == name })...)
		}
		r.change(func(m *cluster.Map) {
			for i := range 4 {
				m.Nodes[i].State = cluster.Draining
			}
		})
		r.kill("n7")
		round(2)

		r.start("n7")
		r.heal()
		r.awaitWhole()
		for i := range rooms {
			room := fmt.Sprint("room ", i)
			for place, name := range r.order(room) {
				if got := r.holds(name, room); (place < 3) != (got == 20) || (place >= 3 && got != 0) {
					r.Errorf("%s, at place %d for %s, holds %d records", name, place, room, got)
				}
			}
		}
		r.change(func(m *cluster.Map) { m.Nodes = m.Nodes[4:] })
		round(3)
		r.kill("n0", "n1", "n2", "n3", "n4")
		if got := r.describe(stale, "room 0"); got != "x1-30 live" {
			r.Errorf("a reader with the first map finds %q", got)
		}
		listed := 0
		for _, err := range r.reader.Rooms(r.soon()) {
			Check(err)
			listed++
		}
		if listed != rooms {
			r.Errorf("%d rooms are listed", listed)
		}
	})
}

func TestTwoNodesJoinAtOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.change(func(m *cluster.Map) {
			for _, name := range []string{"n3", "n4"} {
				config := Must(r.admin.Authority.Issue(name, cluster.RoleNode, r.admin.Map))
				m.Nodes = append(m.Nodes, cluster.Node{Name: name, Addr: name + ":1", State: cluster.Active, Credential: config.ID})
				r.mu.Lock()
				r.hosts[name] = &host{config: config, fs: vfs.NewCrashableMem()}
				r.mu.Unlock()
			}
		})
		for _, name := range []string{"n3", "n4"} {
			r.hosts[name].config = r.hosts[name].config.WithMap(r.reader.Map())
			r.start(name)
		}
		r.expect("r", "x1-10 closed")
		r.kill("n0")
		r.record("r", 11, 20, "y")
		r.expect("r", "x1-10 y11-20 closed")
	})
}

func TestADrainEndsThoughARoomExpiresMeanwhile(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		time.Sleep(2*time.Minute + time.Second)
		r.change(func(m *cluster.Map) { m.Nodes[0].State, m.Retention = cluster.Draining, time.Second })
		r.awaitWhole()
	})
}

func TestTheLastCopyIsHeardAfterANodeIsLost(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.cut("n2", "n0", "n1", "recorder")
		r.record("r", 11, 20, "y")
		r.kill("n1")
		r.cut("n0", "reader")
		r.change(func(m *cluster.Map) { Check(membership.RemoveLost(m.Nodes[1])(m)) })
		r.expect("r", "unavailable")
		r.heal()
		r.awaitWhole()
		r.kill("n0")
		r.expect("r", "x1-10 y11-20 closed")
	})
}

func TestARoomWithOneCopyIsNotLeftOutOfTheList(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		list := func() (rooms string) {
			for room, err := range r.reader.Rooms(r.soon()) {
				if rooms += room; errors.Is(err, source.ErrUnavailable) {
					return "unavailable"
				}
			}
			return rooms
		}
		r.cut("n2", "n0", "n1", "recorder")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		r.cut("n0", "reader")
		r.change(func(m *cluster.Map) { Check(membership.RemoveLost(m.Nodes[1])(m)) })
		Equal(t, "without the only copy", list(), "unavailable")
		r.heal()
		r.awaitWhole()
		r.kill("n0")
		Equal(t, "once there were two", list(), "r")
	})
}
