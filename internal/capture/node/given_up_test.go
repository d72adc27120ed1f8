package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

// splitOnTwoNodes leaves a run with a split on two nodes alone, and those down.
func (r *rig) splitOnTwoNodes() (holders, others []string) {
	r.retain(time.Hour)
	r.unload("a", "b")
	r.awaitWhole()
	order := r.order("r")
	r.kill(order[2:]...)
	rec := r.recorder("next")
	loadAndSplit(rec)
	Check(rec.Close(r.soon()))
	r.kill(order[:2]...)
	r.start(order[2:]...)
	time.Sleep(5 * time.Second)
	return order[:2], order[2:]
}

func giveUp(names ...string) membership.Edit {
	return func(m *cluster.Map) error {
		for _, gone := range cluster.Among(m.Nodes, names...) {
			Check(membership.RemoveLost(gone)(m))
		}
		return nil
	}
}

func TestAHolderThatReturnsEmptyAfterTheOtherWasGivenUpLeavesAGap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		holders, _ := r.splitOnTwoNodes()
		r.edit(giveUp(holders[0]))
		r.wipe(holders[1])
		r.awaitWhole()
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}

func TestADiskThatIsLostOnceALossIsMendedLeavesNoGap(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		r.unload("a", "b")
		r.wipe("n1")
		r.awaitWhole()
		r.kill("n3")
		r.edit(giveUp("n3"))
		for _, name := range []string{"n0", "n1"} {
			r.awaitWhole()
			r.wipe(name)
		}
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}

func TestNodesThatRestartAcrossTheRemovalOfBothHoldersLeaveAGap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		holders, others := r.splitOnTwoNodes()
		r.kill(others...)
		next := r.reader.Map().Next()
		Check(giveUp(holders...)(next))
		Check(r.admin.Authority.Sign(next))
		for _, name := range others {
			r.cut(name, others...)
		}
		r.start(others...)
		Must(r.client(r.admin.WithMap(next)).Health(r.soon(), time.Hour))
		r.heal()
		r.awaitWhole()
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}

func TestAnAdminsWordOnARemovalClearsNoEarlierRestore(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		holders, others := r.splitOnTwoNodes()
		r.wipe(holders[0])
		r.wipe(holders[1])
		r.awaitWhole()
		r.kill(others[:2]...)
		r.edit(giveUp(others[:2]...))
		r.awaitWhole()
		r.confirm(protocol.Confirmation{NothingLost: true})
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}

func TestAnEmptiedNodeThatHeldNothingMakesNoRemovalAGap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		r.edit(membership.Drain("n4"))
		r.unload("a", "b")
		r.awaitWhole()
		r.kill("n0")
		r.wipe("n4")
		time.Sleep(5 * time.Second)
		r.edit(giveUp("n0"))
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}

func TestAMendedLossMakesNoGapOfOneZonesLoss(t *testing.T) {
	withZones(t, 3, 3, func(r *rig) {
		r.unload("a", "b")
		r.kill("n5")
		r.edit(giveUp("n5"))
		r.awaitWhole()
		r.kill("n3")
		r.wipe("n0")
		time.Sleep(5 * time.Second)
		r.edit(giveUp("n3"))
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}

func TestAZonesLossLeavesAGapOnlyUntilWhatItSavedAloneIsSpread(t *testing.T) {
	for spread, want := range map[bool]string{true: "agree ", false: "refused gap"} {
		withZones(t, 3, 3, func(r *rig) {
			r.unload("a", "b")
			if r.awaitWhole(); !spread {
				r.kill("n0", "n3")
			}
			if r.edit(func(m *cluster.Map) error { m.Unspread = true; return nil }); spread {
				r.awaitWhole()
			}
			r.kill("n0", "n3")
			r.wipe("n0")
			r.wipe("n3")
			r.awaitWhole()
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}

func TestANodeThatReturnsTakesNoRetiredOneForLost(t *testing.T) {
	withZones(t, 3, 3, func(r *rig) {
		r.unload("a", "b")
		r.awaitWhole()
		r.kill("n0", "n3")
		r.edit(giveUp("n3"))
		retired, _ := r.reader.Map().Node("n4")
		for range 2 {
			time.Sleep(30 * time.Second)
			r.edit(membership.Remove(retired))
		}
		r.start("n0")
		r.awaitWhole()
		r.agreesUpToTheClose()
	})
}

func TestGivingUpAHolderWhoseDrainHasNotEndedLeavesAGap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		holders, _ := r.splitOnTwoNodes()
		r.edit(membership.Drain(holders[0]))
		time.Sleep(5 * time.Second)
		r.edit(giveUp(holders...))
		r.awaitWhole()
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}

func TestEmptyingAHolderWhoseDrainHasNotEndedLeavesAGap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		holders, _ := r.splitOnTwoNodes()
		r.edit(membership.Drain(holders[0]))
		r.wipe(holders[0])
		r.wipe(holders[1])
		r.awaitWhole()
		Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
	})
}
