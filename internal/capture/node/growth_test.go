package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

// join starts the next node, under a map that an edit makes for it. One whose disk is full can't fill.
func (r *rig) join(edit func(cluster.Node) membership.Edit, full bool, prepare ...func(*host)) {
	name := name(len(r.hosts))
	config := Must(r.admin.Authority.Issue(name, cluster.RoleNode, r.admin.Map))
	r.change(func(m *cluster.Map) {
		Check(edit(cluster.Node{Name: name, Addr: name + ":1", Credential: config.ID})(m))
	})
	r.mu.Lock()
	r.hosts[name] = &host{config: config.WithMap(r.reader.Map()), fs: vfs.NewCrashableMem()}
	r.mu.Unlock()
	r.hosts[name].full.Store(full)
	for _, do := range prepare {
		do(r.hosts[name])
	}
	r.start(name)
}

// roomOfNewNode returns a room that the next node to join is a home to.
func (r *rig) roomOfNewNode() string {
	grown, room := r.reader.Map().Next(), "r"
	Check(membership.Add(cluster.Node{Name: name(len(r.hosts))})(grown))
	for !grown.IsHome(cluster.PartitionOf(room), name(len(r.hosts))) {
		room += "r"
	}
	return room
}

func TestASecondNodeAnswersForNothingUntilItHasFilled(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.join(membership.Add, true)
		time.Sleep(5 * time.Second)
		r.expect("r", "x1-10 closed")
		r.cut("n0", "reader")
		r.expect("r", "unavailable")
		refused := false
		for _, err := range r.reader.Rooms(r.soon()) {
			refused = err != nil
		}
		Equal(t, "a list of the rooms is refused", refused, true)
		r.hosts["n1"].full.Store(false)
		r.heal()
		r.awaitWhole()
		r.kill("n0")
		r.expect("r", "x1-10 closed")
	})
}

func TestAQueryWaitsForANewHomeThatIsAboutToStart(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		room := r.roomOfNewNode()
		r.record(room, 1, 10, "x")
		r.kill(r.order(room)[0]) // which stays a home
		answer := make(chan string, 1)
		r.join(membership.Add, false, func(*host) {
			go func() { answer <- r.describe(r.reader, room) }()
			time.Sleep(time.Second)
		})
		Equal(t, "the room", <-answer, "x1-10 closed")
	})
}

func TestANodeThatIsAddedAndNotStartedIsNoFault(t *testing.T) {
	OpenBug(t, "room-refused-while-its-new-home-starts")
	withCluster(t, 3, func(r *rig) {
		room := r.roomOfNewNode()
		r.record(room, 1, 10, "x")
		home := r.order(room)[0] // which stays one
		r.join(membership.Add, false, func(*host) {
			r.kill(home)
			r.expect(room, "x1-10 closed")
		})
	})
}

// addAsEarlierReleases doesn't mark the map that adds the second node.
func addAsEarlierReleases(node cluster.Node) membership.Edit {
	return func(m *cluster.Map) error {
		defer func() { m.Lost = 0 }()
		return membership.Add(node)(m)
	}
}

func TestAFirstFolderFindsThatItsClusterHasGrown(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		first := r.hosts["n0"].config
		r.join(addAsEarlierReleases, false)
		r.awaitWhole()
		r.record("r", 1, 10, "x")
		r.kill("n0")
		r.cut("n1", "*")
		r.hosts["n0"].config = first
		r.wipe("n0")
		r.awaitReady("n0")
		r.expect("r", "unavailable")

		r.cut("n1", "reader")
		r.hosts["n0"].full.Store(true)
		time.Sleep(2 * time.Second)
		r.mend("n1", "*")
		time.Sleep(20 * time.Second)
		r.expect("r", "unavailable")
		r.hosts["n0"].full.Store(false)
		r.reopenIfAsked("n0")
		r.heal()
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}

func TestANewNodeVotesWhileItFillsThoughAnotherDiedBeforeItStarted(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		room := r.roomOfNewNode()
		r.record(room, 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		r.join(membership.Add, false, func(h *host) {
			h.wrap = func(fs vfs.FS) vfs.FS { return slowBlocks{fs, r.Context()} }
		})
		time.Sleep(5 * time.Second)
		r.expect(room, "x1-10 closed")
		r.record(room, 11, 20, "y")
		r.expect(room, "x1-10 y11-20 closed")
	})
}

func TestAnEmptiedNodeAndANewOneDoNotAnswerForTheCluster(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		first := r.hosts["n0"].config
		r.record("r", 1, 10, "x")
		r.kill("n0", "n1")
		r.join(membership.Add, false)
		r.hosts["n0"].config = first
		r.wipe("n0")
		for range 2 {
			time.Sleep(10 * time.Second)
			r.expect("r", "unavailable")
			r.kill("n0", "n2")
			r.start("n0", "n2")
		}
		r.start("n1")
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}

// slowBlocks is a disk on which syncing a block file takes until the test ends.
type slowBlocks struct {
	vfs.FS
	test context.Context
}

func (s slowBlocks) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".blocks") {
		file = slowSync{file, s.test}
	}
	return file, err
}

type slowSync struct {
	vfs.File
	test context.Context
}

func (f slowSync) SyncData() error {
	<-f.test.Done()
	return f.File.SyncData()
}

func TestOneOfTwoHomesMayDieWhileTheOtherFills(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		r.change(func(m *cluster.Map) { m.Copies = 2 })
		r.awaitWhole()
		room := r.roomOfNewNode()
		r.record(room, 1, 10, "x")
		r.awaitWhole()
		r.join(membership.Add, true)
		time.Sleep(5 * time.Second)
		r.kill(slices.DeleteFunc(r.order(room)[:2], func(name string) bool { return name == "n5" })...)
		r.expect(room, "x1-10 closed")
	})
}

func TestAnOldFileWorksThoughARoomsCandidatesHaveAllGone(t *testing.T) {
	withCluster(t, 7, func(r *rig) {
		r.record("r", 1, 10, "x")
		gone := r.order("r")[:5]
		r.change(func(m *cluster.Map) {
			for _, name := range gone {
				Check(membership.SetState(name, cluster.Leaving)(m))
			}
		})
		r.awaitWhole()
		r.change(func(m *cluster.Map) {
			m.Nodes = slices.DeleteFunc(m.Nodes, func(n cluster.Node) bool { return slices.Contains(gone, n.Name) })
		})
		r.kill(gone...)
		r.awaitWhole()
		Equal(t, "with the nodes refusing", r.describe(r.client(r.admin), "r"), "x1-10 closed")
		r.start(gone...)
		r.cut("reader", gone...)
		Equal(t, "with the nodes silent", r.describe(r.client(r.admin), "r"), "x1-10 closed")
	})
}

func TestAChangeThatMovesNoRoomUnsettlesNoNode(t *testing.T) {
	withCluster(t, 6, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill(r.order("r")[4:]...)
		for i := range 2 {
			r.change(func(m *cluster.Map) {
				Check(membership.Revoke(fmt.Sprint(i))(m))
				m.Follow(r.reader.Map())
			})
			r.record("r", 11+i, 11+i, "y")
		}
		r.expect("r", "x1-10 y11-12 closed")
	})
}
