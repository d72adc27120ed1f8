package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

func (r *rig) confirm(word protocol.Confirmation) {
	admin := r.client(r.admin)
	for _, name := range cluster.Names(r.reader.Map().Nodes) {
		Must(protocol.Confirm.Call(r.soon(), admin.Wire().Peer(name), word))
	}
}

func TestNodesThatWereAllRestoredExpireNothingByTheBackupsRetention(t *testing.T) {
	for _, size := range []int{1, 3} {
		withCluster(t, size, func(r *rig) {
			r.record("r", 1, 10, "x")
			r.awaitWhole()
			var putBack []func()
			for name, h := range r.hosts {
				image, config := r.snapshot(name), h.config
				Check(image.Remove("data.wear"))
				putBack = append(putBack, func() { h.fs, h.config = image, config })
			}
			r.edit(func(m *cluster.Map) error { m.Retention = 100 * retention; return nil })
			Check(r.reader.Close()) // which has the newer map
			r.reboot(r.names()...)
			for _, put := range putBack {
				put()
			}
			for range 2 { // a restart doesn't end the doubt
				r.kill(r.names()...)
				r.start(r.names()...)
				r.awaitReady(r.names()...)
				time.Sleep(retention * 3 / 4)
			}
			Equal(t, "what is kept", r.holds("n0", "r"), 10)

			r.confirm(protocol.Confirmation{})
			time.Sleep(retention / 4)
			Equal(t, "what is kept once the retention is confirmed", r.holds("n0", "r"), 0)
		})
	}
}

func TestARecorderNoticesARollbackOfItsLastAcknowledgement(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.awaitWhole()
		time.Sleep(5 * time.Second)
		restore := r.putAllBack(false)
		r.save(rec, "r", 11, 20, "y")
		r.reboot(r.names()...)
		restore()
		r.expect("r", "x1-10 gap11-20 live")
	})
}

func TestAPeerThatMissedALongerRetentionEndsNoDoubt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		var putBack []func()
		for _, name := range []string{"n0", "n1"} {
			h := r.hosts[name]
			image, config := r.snapshot(name), h.config
			Check(image.Remove("data.wear"))
			putBack = append(putBack, func() { h.fs, h.config = image, config })
		}
		r.edit(func(m *cluster.Map) error { m.Retention = 100 * retention; return nil })
		Check(r.reader.Close()) // which has the newer map
		r.reboot("n0", "n1")
		for _, put := range putBack {
			put()
		}
		r.start(r.names()...)
		time.Sleep(retention * 3 / 2)
		for _, name := range r.names() {
			Equal(r.T, "what is kept", r.holds(name, "r"), 10)
		}
		r.confirm(protocol.Confirmation{})
		time.Sleep(retention / 4)
		Equal(t, "what is kept once the retention is confirmed", r.holds("n2", "r"), 0)
	})
}

func TestANodeThatWasOffHidesNoRestoreOfTheOthers(t *testing.T) {
	for lost, want := range map[int]string{1: "misapplied on a", 2: "refused gap"} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			r.awaitWhole()
			r.kill("n2")
			images := []*vfs.MemFS{r.snapshot("n0"), r.snapshot("n1")}
			rec := r.recorder("next")
			loadAndSplit(rec)
			Check(rec.Close(r.soon()))
			r.kill("n0", "n1")
			for i, image := range images[:lost] {
				r.hosts[name(i)].fs = image
			}
			r.start(r.names()...)
			r.awaitWhole()
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}

func TestAnAdminsWordOnAMoveClearsNoEarlierRestore(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		for _, word := range []protocol.Confirmation{{}, {NothingLost: true}} {
			time.Sleep(3 * time.Minute)
			r.kill(r.names()...)
			for _, h := range r.hosts {
				Check(h.fs.Remove("data.wear"))
			}
			r.start(r.names()...)
			r.awaitWhole()
			time.Sleep(3 * time.Minute)
			r.confirm(word)
			Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
		}
		r.confirm(protocol.Confirmation{NothingLost: true})
		Equal(r.T, "the answer after a repeat", r.answer(r.reader), "refused gap")
		r.confirm(protocol.Confirmation{NothingLost: true, Ever: true})
		r.agreesUpToTheClose()
	})
}

func TestAnAdminsWordOnASecondRestoreFromOneBackupDoesNotClearTheFirst(t *testing.T) {
	for _, between := range []func(r *rig){
		func(r *rig) { r.confirm(protocol.Confirmation{}) },
		func(*rig) { time.Sleep(5 * time.Second) },
	} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			r.awaitWhole()
			images := []*vfs.MemFS{r.snapshot("n0"), r.snapshot("n1"), r.snapshot("n2")}
			restore := func(names ...string) {
				r.kill(names...)
				for i, name := range names {
					r.hosts[name].fs = images[i].CrashClone(vfs.CrashCloneCfg{})
				}
				r.start(names...)
				r.awaitWhole()
			}
			rec := r.recorder("next")
			loadAndSplit(rec)
			Check(rec.Close(r.soon()))
			restore(r.names()...)
			between(r)
			restore("n0", "n1")
			r.confirm(protocol.Confirmation{NothingLost: true})
			Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
			r.confirm(protocol.Confirmation{NothingLost: true, Ever: true})
			r.agreesUpToTheClose()
		})
	}
}

func TestARestoreCountsForAsLongAsARoomKeepsOlderRecords(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.awaitWhole()
		restore := r.putAllBack(true)
		rec := r.recorder("next")
		loadAndSplit(rec)
		Check(rec.Close(r.soon()))
		restore()
		Equal(r.T, "the answer at first", r.answer(r.reader), "refused gap")
		for _, h := range r.hosts {
			h.leap.Store(int64(48 * time.Hour))
		}
		r.confirm(protocol.Confirmation{})
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}

func TestEmptyNodesThatWereAddedSinceABackupConfirmNoMap(t *testing.T) {
	withCluster(t, 2, func(r *rig) {
		r.record("r", 1, 10, "x")
		images := []*vfs.MemFS{r.snapshot("n0"), r.snapshot("n1"), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
		for _, image := range images[:2] {
			Check(image.Remove("data.wear"))
			r.join(membership.Add, false)
			r.awaitWhole()
		}
		r.reboot(r.names()...)
		for i, image := range images {
			r.hosts[name(i)].fs = image
		}
		r.start(r.names()...)
		r.awaitWhole()
		time.Sleep(5 * time.Second)
		for name, h := range r.hosts {
			Equal(t, name+" doubts its map", h.node.Status().MapInDoubt, true)
		}
	})
}

func TestGivingUpBothHoldersOfARunLeavesAGap(t *testing.T) {
	for lost, want := range map[int]string{1: "misapplied on a", 2: "refused gap"} {
		withCluster(t, 5, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			r.awaitWhole()
			order := r.order("r")
			r.kill(order[2:]...)
			rec := r.recorder("next")
			loadAndSplit(rec)
			Check(rec.Close(r.soon()))
			r.kill(order[:lost]...)
			r.start(order[2:]...)
			for _, name := range order[:lost] {
				gone, _ := r.reader.Map().Node(name)
				r.edit(membership.RemoveLost(gone))
			}
			r.awaitWhole()
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}

func TestAFirstFolderTakesNoOldLossesForOneNewOne(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		first := r.hosts["n0"].config
		r.retain(time.Hour)
		r.unload("a", "b")
		for _, name := range []string{"n3", "n4"} {
			gone, _ := r.reader.Map().Node(name)
			r.kill(name)
			r.edit(membership.RemoveLost(gone))
			r.awaitWhole()
		}
		r.kill("n0")
		r.hosts["n0"].config = first
		r.wipe("n0")
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}

func TestAnEmptiedNodeThatHeldNothingMakesNoLossAGap(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		r.edit(membership.Drain("n3"))
		r.unload("a", "b")
		r.awaitWhole()
		r.kill("n0", "n3")
		r.wipe("n0")
		r.wipe("n3")
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}
