package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// slowToDeclare holds a recorder's declarations on their way, until they are let through.
type slowToDeclare struct {
	uplink.Destination
	through chan struct{}
}

func (s slowToDeclare) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method.ID == protocol.Declare.ID {
		select {
		case <-s.through:
		case <-ctx.Done():
		}
	}
	return s.Destination.Call(ctx, node, method, body)
}

func (r *rig) recorderSlowToDeclare(name, spool string) (rec *recorder.Recorder, letThrough func()) {
	config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
	slow := slowToDeclare{uplink.Cluster(config, r.dialer(name)), make(chan struct{})}
	rec = Must(hook.Open(slow, recorder.Options{Spool: spool}))
	r.Cleanup(func() { crash(rec) })
	return rec, func() { close(slow.through) }
}

// stayFor has a recorder hold replica a for some events, with automatic positions.
func stayFor(rec *recorder.Recorder, from, to int, letter string) {
	log := Must(rec.Log("r", "a"))
	for n := from; n <= to; n++ {
		Check(log.Append(&recorder.Event{ID: history.ID{Origin: "a", Seq: uint64(n)}, Payload: fmt.Appendf(nil, "%q", letter)}))
	}
	Check(log.Close())
}

func TestADeadSpoolsRunGetsOneBaseThoughTwoRecordersFindIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		earlier, dead := r.recorder("earlier"), r.recorderOn("dead", spool)
		stayFor(earlier, 1, 1, "x")
		r.flush(earlier)
		r.cut("earlier", r.names()...)
		r.cut("dead", r.names()...)
		stayFor(earlier, 2, 3, "x")
		time.Sleep(time.Second)
		stayFor(dead, 4, 10, "y")
		crash(dead)

		neighbour, letNeighbourThrough := r.recorderSlowToDeclare("neighbour", spool)
		time.Sleep(time.Second)
		r.heal()
		r.flush(earlier) // the log grows between the two openings of the dead run
		restarted, letRestartedThrough := r.recorderSlowToDeclare("restarted", spool)
		stayFor(restarted, 11, 12, "x")
		time.Sleep(2 * time.Second)

		letNeighbourThrough()
		r.flush(neighbour)
		letRestartedThrough()
		r.flush(restarted)
		r.expect("r", "x1-3 y4-10 x11-12 closed")
	})
}

func TestARecorderThatNoNodeAcceptsLeavesADeadSpoolToOthers(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		dead := r.recorderOn("dead", spool)
		r.cut("dead", r.names()...)
		stayFor(dead, 1, 5, "x")
		crash(dead)
		r.cut("stranded", r.names()...)
		r.recorderOn("stranded", spool)
		time.Sleep(2 * time.Second)
		r.flush(r.recorderOn("sound", spool))
		r.expect("r", "x1-5 closed")
	})
}

func TestADeadSpoolIsSentHoweverLateItsAdopterDies(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		dead := r.recorderOn("dead", spool)
		r.cut("dead", r.names()...)
		stayFor(dead, 1, 5, "x")
		crash(dead)
		stuck, _ := r.recorderSlowToDeclare("stuck", spool)
		time.Sleep(time.Second)
		r.recorderOn("sound", spool)
		time.Sleep(2 * time.Minute)
		crash(stuck)
		time.Sleep(2 * time.Second)
		r.expect("r", "x1-5 closed")
	})
}

func TestARecorderThatIsRevokedWhileItSendsADeadSpoolLetsGo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		spool := r.TempDir()
		dead := r.recorderOn("dead", spool)
		r.cut("dead", r.names()...)
		stayFor(dead, 1, 5, "x")
		crash(dead)
		fill := func(full bool) {
			for _, h := range r.hosts {
				h.full.Store(full)
			}
			time.Sleep(30 * time.Second)
		}
		fill(true) // so that the heir is accepted, and can't finish
		heir := Must(r.admin.Authority.Issue("heir", cluster.RoleRecorder, r.admin.Map))
		r.recorderWith(heir, spool)
		time.Sleep(5 * time.Second)
		r.edit(membership.Revoke(heir.ID))
		time.Sleep(5 * time.Second)
		fill(false)
		r.recorderOn("sound", spool)
		time.Sleep(time.Minute)
		r.expect("r", "x1-5 closed")
	})
}

// A recorder dies as one node takes its run's base. The next finds the run before it closed, and so gives a lower one.
func TestARunThatIsGivenTwoBasesLosesNoRecord(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for _, letter := range []string{"x", "y"} {
			rec := r.recorder(letter)
			count(rec, true, 2, letter)
			Check(rec.Close(r.soon()))
		}
		r.awaitWhole()
		second := Must(protocol.DecodeClaim(Must(r.hosts["n0"].node.Store().Room("r")).Logs[0].Runs[1].Claim))
		first := protocol.Claim{Epoch: second.Epoch, Tag: second.Tag, Base: second.Base, After: second.After + 1}
		link := uplink.New(uplink.Cluster(Must(r.admin.Authority.Issue("late", cluster.RoleRecorder, r.admin.Map)), r.dialer("late")), time.Now())
		defer link.Close()
		late := link.Declare(r.soon(), protocol.DeclareRequest{Logs: []protocol.LogClaim{{Log: protocol.LogID{Room: "r", Replica: "a"}, Claim: first}}})
		Equal(t, "the nodes have the first base", late[0].Answer.Done(), true)
		r.expect("r", "restore1-1 x2-3 restore4-4 y5-6 closed")
	})
}
