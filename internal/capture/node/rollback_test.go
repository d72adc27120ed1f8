package node_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

// The manual's step after a rollback that no node can see.
func TestARestoredVolumeWhoseWearFileIsDeletedWaitsForEveryPeer(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill("n2")
		image := r.snapshot("n0")
		r.record("r", 1, 10, "x")
		r.kill("n1")
		Check(image.Remove("data.wear"))
		r.rollBack("n0", image)
		r.start("n2")
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
		r.start("n1")
		r.awaitWhole()
		r.kill("n1")
		r.expect("r", "x1-10 closed")
	})
}

// reboot stops some nodes, and clears their machines' memory.
func (r *rig) reboot(names ...string) {
	r.kill(names...)
	for _, name := range names {
		r.hosts[name].witness = nil
	}
}

// snapshotMemory copies a machine's memory, as the snapshot of a virtual one does.
func (r *rig) snapshotMemory(name string) vfs.File {
	memory := Must(vfs.NewMem().OpenReadWrite("witness", ""))
	Must(io.Copy(memory, io.NewSectionReader(r.hosts[name].witness, 0, 1<<10)))
	return memory
}

func TestARolledBackVolumeWaitsForTheOtherHolder(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		for _, thirdIsOnlyCutOff := range []bool{false, true} {
			withCluster(t, 3, func(r *rig) {
				time.Sleep(time.Second)
				if r.cut("n2", "n0", "n1", "recorder"); !thirdIsOnlyCutOff {
					r.kill("n2")
				}
				image := r.snapshot("n0")
				r.record("r", 1, 10, "x")
				time.Sleep(20 * time.Second) // the connections that held records up are gone
				if r.kill("n1", "n0"); rebooted {
					r.reboot("n0")
				}
				if r.heal(); !thirdIsOnlyCutOff {
					r.start("n2")
				}
				r.rollBack("n0", image)
				for range 2 { // a restart doesn't clear the doubt
					time.Sleep(10 * time.Second)
					r.expect("r", "unavailable")
					r.kill("n0")
					r.start("n0")
				}
				r.start("n1")
				r.awaitWhole()
				r.kill("n1")
				r.expect("r", "x1-10 closed")
			})
		}
	}
}

func TestANodeThatIsStoppedBesideADeadPeerDoesWithoutItOnAnyMachine(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill("n2")
		time.Sleep(5 * time.Second)
		for i, name := range []string{"n0", "n1", "n0", "n0", "n1"} {
			r.stop(name)
			r.reboot(name)
			time.Sleep(4 * time.Second)
			r.start(name)
			r.awaitReady(name)
			r.record("r", i+1, i+1, "x")
		}
		r.expect("r", "x1-5 closed")
	})
}

func TestAConnectionThatAProxyClosesProvesNoDisk(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		proxy, endProxy := context.WithCancel(r.Context())
		r.kill("n2")
		r.mu.Lock()
		r.hosts["n2"].dialled = func(c net.Conn) {
			if proxy.Err() == nil {
				context.AfterFunc(proxy, func() { _ = c.Close() })
			}
		}
		r.mu.Unlock()
		r.start("n2")
		r.record("r", 1, 10, "x")
		time.Sleep(20 * time.Second)
		r.cut("n2", "n0", "n1", "recorder")
		endProxy()
		time.Sleep(10 * time.Second)
		image := r.snapshot("n0")
		r.record("r", 11, 20, "y")
		time.Sleep(20 * time.Second) // the connections that held records up are gone
		r.reboot("n1", "n0")
		r.heal()
		r.rollBack("n0", image)
		time.Sleep(10 * time.Second)
		r.expect("r", "unavailable")
	})
}

// Each case ends a life of n0, and begins one that n2 misses. If that saves records, its rollback must not hide them.
func TestAWitnessThatMissedALifeProvesNoDisk(t *testing.T) {
	isolate := func(r *rig) { r.cut("n2", "n0", "n1", "recorder") }
	stop := func(r *rig) { r.stop("n0"); time.Sleep(time.Second); isolate(r) }
	for name, c := range map[string]struct {
		end                 func(*rig)
		elsewhere, rebooted bool
	}{
		"a peer that saw the stop":   {end: stop, rebooted: true},
		"the first machine's memory": {end: stop, elsewhere: true},
		"the peer that was left as witness": {rebooted: true, end: func(r *rig) {
			r.kill("n1")
			time.Sleep(5 * time.Second)
			stop(r)
			r.start("n1")
		}},
		"a memory that a peer has taken over from": {elsewhere: true, end: func(r *rig) {
			isolate(r)
			time.Sleep(5 * time.Second)
			r.stop("n0")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				rec, h := r.recorder("recorder"), r.hosts["n0"]
				r.save(rec, "r", 1, 10, "x")
				time.Sleep(20 * time.Second)
				c.end(r)
				image, memory := r.snapshot("n0"), h.witness
				if c.elsewhere {
					r.reboot("n0")
				}
				r.start("n0")
				give(rec, "r", 11, 20, "y")
				saved := rec.Flush(r.soon()) == nil
				crash(rec)
				r.kill("n1", "n0")
				time.Sleep(20 * time.Second) // the connections that held records up are gone
				if h.witness = memory; c.rebooted {
					r.reboot("n0")
				}
				r.heal()
				r.rollBack("n0", image)
				if ready := r.readyWithin(10*time.Second, "n0"); ready == saved {
					t.Errorf("saved in the life that was undone: %v; ready without the other holder: %v", saved, ready)
				}
			})
		})
	}
}

func TestAMemoryThatAnOlderProgramMayHavePassedByProvesNoDisk(t *testing.T) {
	for _, third := range []string{"down", "cut off"} {
		t.Run(third, func(t *testing.T) {
			if third != "down" {
				OpenBug(t, "older-program-hides-a-life-from-a-cut-off-peer")
			}
			withCluster(t, 3, func(r *rig) {
				r.edit(func(m *cluster.Map) error { m.Level = 1; return nil })
				r.record("r", 1, 10, "x")
				r.awaitWhole()
				r.cut("n2", "n0", "n1", "recorder")
				r.kill("n0")
				image, memory := r.snapshot("n0"), r.snapshotMemory("n0")
				r.start("n0")
				r.record("r", 11, 20, "y")
				time.Sleep(20 * time.Second) // the connections that held records up are gone
				if r.kill("n1", "n0"); third == "down" {
					r.kill("n2")
					r.start("n2")
				}
				r.heal()
				r.hosts["n0"].witness = memory // as an older release leaves it
				r.rollBack("n0", image)
				time.Sleep(10 * time.Second)
				r.expect("r", "unavailable")
			})
		})
	}
}

func TestANodeInItsFirstLifeIsAWitnessHoweverItJoined(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		r.join(membership.Add, false, func(*host) { r.kill("n1") })
		r.awaitReady("n2")
		time.Sleep(5 * time.Second)
		r.stop("n0")
		r.start("n0")
		r.awaitReady("n0")
	})
}
