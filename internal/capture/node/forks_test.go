package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"

	. "example.com/splitpoint/internal/base/expect"
)

// forkOnOneNode leaves the loser's records of a fork on n0 alone, which its peers can't copy from.
func (r *rig) forkOnOneNode() {
	r.leaveUnacknowledgedTail("r", 10, 15)
	r.record("r", 11, 20, "y")
}

// readerWithout returns a client with a reader's credential, which hears all nodes but one.
func (r *rig) readerWithout(node string) *client.Client {
	name := "without " + node
	r.cut(name, node)
	config := Must(r.admin.Authority.Issue("reader", cluster.RoleReader, r.admin.Map))
	c := client.New(wire.NewClient(cluster.NewView(config), wire.ClientOptions{Dial: r.dialer(name)}))
	r.Cleanup(func() { _ = c.Close() })
	return c
}

// No repair can spread records that have rotted, so only their holder knows their hashes.
func TestAForkThatOneReadFoundShowsInEveryLaterOne(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const forked = "x1-10 chain11-15 y16-20 closed"
		r.forkOnOneNode()
		r.rot("n0")
		Must(r.hosts["n0"].node.Store().Scrub(r.soon(), 0))
		r.heal()
		time.Sleep(time.Minute)
		Equal(r.T, "before anyone has found it", r.describe(r.readerWithout("n0"), "r"), "x1-10 y11-20 closed")
		Equal(r.T, "with the loser's holder", r.describe(r.readerWithout("n2"), "r"), forked)
		r.kill(r.names()...)
		r.start("n1", "n2")
		r.awaitReady("n1", "n2")
		r.expect("r", forked)
		time.Sleep(2 * retention)
		r.expect("r", "expired1-20 closed")
	})
}

func TestAForkThatTheNodesCannotSaveIsStillReported(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.forkOnOneNode()
		reader := r.readerWithout("n2")
		Equal(r.T, "the log", r.describe(reader, "r"), "x1-10 chain11-15 y16-20 closed")
		r.takesUnder(time.Second, "the next question", func() { Must(reader.Head(r.soon(), "r")) })
	})
}

// listPastAnExpiredStart has a third run go on from two writers' records, which then expire.
// It reports whether `cat` gives the replica's last hash, and returns its listing.
func (r *rig) listPastAnExpiredStart(secondLetter string) (isTheReplicas bool, _ *inspect.Listing) {
	first, second := r.recorder("first"), r.recorder("second")
	r.save(first, "r", 1, 4, "x")
	r.save(second, "r", 5, 10, secondLetter)
	r.save(first, "r", 5, 10, "x")
	Check(errors.Join(first.Close(r.soon()), second.Close(r.soon())))
	third := r.recorder("third")
	r.save(third, "r", 11, 12, "x")
	r.outlive()
	r.save(third, "r", 13, 15, "x")
	listing := Must(inspect.List(Must(inspect.Open(r.soon(), r.reader, "r")), "a", source.Bound{}, source.Bound{}))
	Check(inspect.Walk(listing.Log(), 15, 15, func(_ *timeline.Entry, hash history.StateHash) error {
		isTheReplicas = hash == history.KeyHash("k", []byte("15")).Sub(history.KeyHash("k", []byte("0")))
		return nil
	}))
	return isTheReplicas, listing
}

func TestHashesPastAnExpiredForkAreSaidNotToBeTheReplicas(t *testing.T) {
	for letter, isForked := range map[string]bool{"x": false, "y": true} {
		withCluster(t, 3, func(r *rig) {
			isTheReplicas, listing := r.listPastAnExpiredStart(letter)
			isNoted := strings.Contains(strings.Join(listing.Notes, "\n"), "hashes other than the replica's")
			Equal(r.T, "the hash is the replica's, or is noted", [2]bool{isTheReplicas, isNoted}, [2]bool{!isForked, isForked})
		})
	}
}

func TestOpenBugAForkWhoseSidesEndAlikeLeavesTheReplicasHashes(t *testing.T) {
	OpenBug(t, "hashes-past-an-expired-fork-are-not-the-replicas")
	withCluster(t, 3, func(r *rig) {
		isTheReplicas, _ := r.listPastAnExpiredStart("y")
		Equal(r.T, "the hash is the replica's", isTheReplicas, true)
	})
}
