package node_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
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

func TestARebootedNodeDoesWithoutAPeerIfAnotherHeardItStop(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.kill("n1")
		time.Sleep(time.Second)
		r.reboot("n0")
		r.start("n0")
		r.awaitReady("n0")
		r.expect("r", "x1-10 closed")
	})
}

func TestANodeHearsAPeerStopThatHasYetToCallIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.kill("n2")
		time.Sleep(5 * time.Second)
		for _, name := range []string{"n0", "n1", "n0", "n1"} {
			r.reboot(name)
			time.Sleep(4 * time.Second)
			r.start(name)
			r.awaitReady(name)
		}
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
		for range 2 { // a restart doesn't clear the doubt
			time.Sleep(10 * time.Second)
			r.expect("r", "unavailable")
			r.kill("n0")
			r.start("n0")
		}
	})
}
