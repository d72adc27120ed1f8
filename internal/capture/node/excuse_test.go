package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

// excuseOnOneNode has n0 excuse a recorder that goes on calling the others, and is then cut off with a split.
func (r *rig) excuseOnOneNode() {
	r.retain(time.Hour)
	next := r.recorder("next")
	r.save(next, "other", 1, 1, "x")
	entry := Must(protocol.ListRoll.Call(r.soon(), r.reader.Wire().Peer("n0"), nil))[0]
	r.unload("a", "b")
	r.cut("n0", "n1", "n2", "next")
	time.Sleep(15 * time.Second)
	entry.Turn = entry.Turn.Excuse()
	Must(protocol.Excuse.Call(r.soon(), r.reader.Wire().Peer("n0"), []protocol.Enrolled{entry}))
	time.Sleep(15 * time.Second)
	r.cut("next", "*")
	loadAndSplit(next)
	time.Sleep(15 * time.Second)
}

// A partition in the midst of a seal can leave an excuse on one node.
func TestLaterCallsUndoAnExcuseThatIsCopiedOrStored(t *testing.T) {
	onlyAnswer := func(r *rig) {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.blocked, [2]string{"n1", "n0"})
		delete(r.blocked, [2]string{"n2", "n0"})
	}
	restart := func(r *rig) { r.kill("n0"); time.Sleep(time.Minute); r.start("n0") }
	for name, rejoin := range map[string]func(r *rig){
		"the node is joined again": func(r *rig) { r.healAllBut("next") },
		"it restarts twice first":  func(r *rig) { restart(r); restart(r); r.healAllBut("next") },
		"it can make no calls":     onlyAnswer,
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.excuseOnOneNode()
				rejoin(r)
				time.Sleep(time.Minute)
				Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			})
		})
	}
}
