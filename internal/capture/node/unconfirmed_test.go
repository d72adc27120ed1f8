package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// restartBesideADeadNode leaves n1 down, and n0 back on its volume as it is now. If a life is undone,
// n0 and n1 have saved a split in between, and that volume is a copy.
func (r *rig) restartBesideADeadNode(lifeIsUndone bool, beforeItsReturn func()) {
	image := r.snapshot("n0")
	if lifeIsUndone {
		r.start("n0")
		server := r.recorder("recorder")
		addOne(Must(server.Log("r", "a")), 2, 2)
		addOne(Must(server.Log("r", "b")), 2, 99)
		Check(server.Close(r.soon()))
		r.kill("n0")
	}
	r.kill("n1")
	beforeItsReturn()
	r.rollBack("n0", image)
	time.Sleep(10 * time.Second)
}

func (r *rig) firstLines(src source.Source) string {
	var text strings.Builder
	Check((&render.Verdict{Report: r.reportOf(src)}).Text(&text))
	first, _, _ := strings.Cut(text.String(), "\n\n")
	return strings.Join(strings.Fields(first), " ")
}

// The nodes that answer hold the same bytes after an ordinary restart and after these rollbacks.
func TestARestartThatOneWitnessAloneConfirmsHidesNoSplit(t *testing.T) {
	misledWitnesses := map[string]func(r *rig, lifeIsUndone bool){
		"the machine's memory": func(r *rig, lifeIsUndone bool) {
			r.kill("n2", "n0")
			memory := r.snapshotMemory("n0")
			r.restartBesideADeadNode(lifeIsUndone, func() {
				r.hosts["n0"].witness = memory // as an older release leaves it
				r.start("n2")
			})
		},
		"a peer": func(r *rig, lifeIsUndone bool) {
			time.Sleep(20 * time.Second)
			r.kill("n0")
			time.Sleep(time.Second)
			r.cut("n2", "n0", "n1", "recorder")
			r.restartBesideADeadNode(lifeIsUndone, func() {
				time.Sleep(20 * time.Second) // the connections that held records up are gone
				r.reboot("n0")
				r.heal()
			})
		},
	}
	for witness, restart := range misledWitnesses {
		for lifeIsUndone, atLast := range map[bool]string{false: "agree ", true: "misapplied on b"} {
			withCluster(t, 3, func(r *rig) {
				r.unload("a", "b")
				r.awaitWhole()
				restart(r, lifeIsUndone)
				Equal(r.T, "beside "+witness, r.answer(r.reader), "refused unavailable")
				Equal(r.T, "an export", r.answer(r.exported()), "refused unavailable")
				r.kill("n0")
				r.start("n0")
				time.Sleep(10 * time.Second)
				Equal(r.T, "after a restart that both have seen", r.answer(r.reader), "refused unavailable")

				r.start("n1")
				time.Sleep(10 * time.Second)
				r.reopenIfAsked("n0")
				r.awaitWhole()
				Equal(r.T, "once n1 is back", r.answer(r.reader), atLast)
				Equal(r.T, "what is then taken on trust", r.reportOf(r.reader).Unconfirmed, source.Restart{})
			})
		}
	}
}

// The undone life runs on another machine, while the only peer that stays up is cut off.
// misleadTwoWitnesses rolls n0 back past a life on another machine, in which it saved a split with n1, and n2 was cut off.
// If n1 died first, it returned for just that life.
func (r *rig) misleadTwoWitnesses(diedFirst bool, leave func(*recorder.Recorder)) {
	r.unload("a", "b")
	r.awaitWhole()
	time.Sleep(20 * time.Second)
	if diedFirst {
		r.kill("n1")
		time.Sleep(5 * time.Second)
	}
	r.kill("n0")
	memory, image := r.snapshotMemory("n0"), r.snapshot("n0")
	time.Sleep(time.Second)
	r.cut("n2", "n0", "n1", "recorder")
	if diedFirst {
		r.start("n1")
	}
	r.start("n0")
	rec := r.recorder("recorder")
	for replica, count := range map[string]int{"a": 2, "b": 99} {
		log := Must(rec.Log("r", replica))
		addOne(log, 2, count)
		Check(log.Close())
	}
	leave(rec)
	r.kill("n0", "n1")
	time.Sleep(20 * time.Second)
	r.hosts["n0"].witness = memory
	r.heal()
	r.rollBack("n0", image)
	time.Sleep(10 * time.Second)
}

func TestARecorderThatSawAnUndoneLifeShowsWhatItLost(t *testing.T) {
	for _, diedFirst := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.misleadTwoWitnesses(diedFirst, func(rec *recorder.Recorder) { r.flush(rec) })
			Equal(r.T, "the answer", r.answer(r.reader), "refused gap")
		})
	}
}

func TestOpenBugARollbackThatMisleadsTwoWitnessesHidesNoSplit(t *testing.T) {
	OpenBug(t, "rollback-that-misleads-two-witnesses")
	for _, diedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("the other holder died first: ", diedFirst), func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.misleadTwoWitnesses(diedFirst, func(rec *recorder.Recorder) { Check(rec.Close(r.soon())) })
				Equal(r.T, "it agrees", r.answer(r.reader) == "agree ", false)
			})
		})
	}
}

func TestAnOrdinaryRestartBesideADeadNodeIsAnswered(t *testing.T) {
	for how, stop := range map[string]func(r *rig){
		"both at once": func(r *rig) { r.kill("n1", "n0") },
		"beside a peer that missed the stop": func(r *rig) {
			r.cut("n2", "n0", "n1")
			time.Sleep(time.Second)
			r.kill("n1", "n0")
			time.Sleep(5 * time.Second)
			r.heal()
		},
		"a new machine":   func(r *rig) { r.kill("n1"); time.Sleep(5 * time.Second); r.reboot("n0") },
		"both the others": func(r *rig) { r.kill("n1"); time.Sleep(5 * time.Second); r.kill("n0", "n2"); r.start("n2") },
		"a new machine after a restart": func(r *rig) {
			r.kill("n1", "n0")
			r.start("n0")
			time.Sleep(10 * time.Second)
			r.reboot("n0")
		},
	} {
		withCluster(t, 3, func(r *rig) {
			r.unload("a", "b")
			r.awaitWhole()
			stop(r)
			r.start("n0")
			time.Sleep(10 * time.Second)
			before, _, _ := strings.Cut(r.firstLines(r.reader), " since n0")
			Equal(r.T, how, before, "room r: agree: no split in the records read of replicas a and b Node n1 has been down")
		})
	}
}

func TestAnUnconfirmedRestartCostsOnlyWhatItMayHide(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill(r.names()...)
		r.start("n0", "n2")
		time.Sleep(30 * time.Second)
		r.unload("a", "b")
		Equal(r.T, "a room that began since", r.answer(r.reader), "agree ")
	})
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		next := r.recorder("next")
		loadAndSplit(next)
		Check(next.Close(r.soon()))
		time.Sleep(time.Minute)
		r.kill(r.names()...)
		r.start("n0", "n2")
		time.Sleep(10 * time.Second)
		Equal(r.T, "a split from before", r.answer(r.reader), "misapplied on a")
	})
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.kill(r.names()...)
		r.start("n0", "n2")
		time.Sleep(10 * time.Second)
		Equal(r.T, "an older room", r.answer(r.reader), "refused unavailable")
		gone, _ := r.reader.Map().Node("n1")
		r.edit(membership.RemoveLost(gone))
		r.awaitWhole()
		Equal(r.T, "once the absent node is given up", r.answer(r.reader), "agree ")
	})
}

func TestADeadNodeAloneAddsNoProviso(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.awaitWhole()
		r.kill("n1")
		Equal(r.T, "what is taken on trust", r.reportOf(r.reader).Unconfirmed, source.Restart{})
	})
}

// After all the nodes have restarted, one may be ready before it has met both others.
func TestANodeThatIsOnlyTheLastToAnswerIsntTakenForDown(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.awaitWhole()
		r.kill(r.names()...)
		r.cut("n0", "n1")
		r.start(r.names()...)
		time.Sleep(10 * time.Second)
		r.slowToReach("n1")
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
	})
}
