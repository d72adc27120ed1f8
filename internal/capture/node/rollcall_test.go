package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

func TestARecorderThatOneNodeKnowsIsWaitedFor(t *testing.T) {
	for _, afterKill := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			r.unload("a", "b")
			if afterKill {
				crash(r.recorder("dead"))
				time.Sleep(time.Minute)
			}
			r.cut("n0", "n1", "n2")
			r.cut("next", "n1", "n2")
			next := r.recorder("next")
			time.Sleep(time.Second)
			Equal(r.T, "while it has nothing", r.answer(r.reader), "agree ")
			loadAndSplit(next)
			time.Sleep(15 * time.Second)
			Equal(r.T, "while it can't save", r.answer(r.reader), "refused unflushed")
			answer := make(chan string, 1)
			go func() { answer <- r.answer(r.reader) }()
			time.Sleep(3 * time.Second)
			r.kill("n0")
			Equal(r.T, "if that node fails during the call", <-answer, "refused unflushed")
		})
	}
}

func TestAnExcuseAtAHigherTurnDoesNotHideALaterCall(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		next := r.recorder("next")
		r.save(next, "other", 1, 1, "x")
		entry := Must(protocol.ListRoll.Call(r.soon(), r.reader.Wire().Peer("n0"), nil))[0]
		r.unload("a", "b")
		entry.Turn = entry.Turn.Excuse()
		Must(protocol.Excuse.Call(r.soon(), r.reader.Wire().Peer("n0"), []protocol.Enrolled{entry})) // the others miss it
		time.Sleep(10 * time.Second)
		r.cut("n0", "n1", "n2")
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"}))
		time.Sleep(time.Second)
		r.heal()
		r.cut("next", "n0")
		time.Sleep(15 * time.Second)
		r.cut("next", "*")
		loadAndSplit(next)
		Equal(r.T, "at once", r.answer(r.reader), "refused unflushed")
		time.Sleep(time.Minute)
		Equal(r.T, "once the nodes have compared their rolls", r.answer(r.reader), "refused unflushed")
	})
}

func TestANodeThatWasDownBringsBackNoRecorderThoughManyHaveComeAndGone(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old := r.recorder("old")
		r.unload("a", "b")
		time.Sleep(5 * time.Second)
		r.kill("n2")
		time.Sleep(time.Second)
		Check(old.Close(r.soon()))
		time.Sleep(time.Second)
		many := make([]protocol.Enrolled, 17000)
		for i := range many {
			many[i] = protocol.Enrolled{Session: protocol.Session{1, byte(i), byte(i >> 8)}, Turn: protocol.Left}
		}
		Check(r.reader.Excuse(r.soon(), many))
		time.Sleep(20 * time.Second)
		r.start("n2")
		r.awaitReady("n2")
		time.Sleep(20 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestALeapOfANodesClockBringsNoExcusedRecorderBack(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recorder("gone")
		r.unload("a", "b")
		r.cut("gone", "*")
		time.Sleep(15 * time.Second)
		r.excuseAbsent(1)
		r.hosts["n0"].leap.Store(int64(time.Minute))
		time.Sleep(20 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}

func TestOneNodeDoesNotAnswerTheRollCallAlone(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.cut("next", "n2")
		r.recorder("next")
		time.Sleep(3 * time.Second)
		r.kill("n0")
		r.cut("next", "*")
		time.Sleep(15 * time.Second)
		r.cut("reader", "n1")
		time.AfterFunc(2*time.Second, func() { r.mend("reader", "n1") })
		time.AfterFunc(time.Second/10, func() { r.mend("reader", "n2") })
		r.cut("reader", "n2") // so that the dead node's failure comes first
		Equal(r.T, "cut off", errors.Is(r.reader.CallRoll(r.soon(), "r"), source.ErrCutOff), true)
	})
}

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

func TestOpenBugARestartKeepsNoExcuseThatLaterCallsHaveUndone(t *testing.T) {
	OpenBug(t, "restarted-node-keeps-an-excuse-that-later-calls-undid")
	for _, restart := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			if r.excuseOnOneNode(); restart {
				r.kill("n0")
				r.start("n0")
			}
			r.healAllBut("next")
			time.Sleep(time.Minute)
			Equal(r.T, fmt.Sprint("the answer, with a restart: ", restart), r.answer(r.reader), "refused unflushed")
		})
	}
}

func TestOpenBugACopiedExcuseOutranksNoLaterCall(t *testing.T) {
	OpenBug(t, "excuse-that-is-learnt-late-outranks-later-calls")
	withCluster(t, 3, func(r *rig) {
		r.excuseOnOneNode()
		r.mu.Lock()
		delete(r.blocked, [2]string{"n1", "n0"})
		delete(r.blocked, [2]string{"n2", "n0"})
		r.mu.Unlock()
		time.Sleep(time.Minute)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}
