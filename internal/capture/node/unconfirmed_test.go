package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/source"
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
//
// Limit: A rollback of a node's volume goes unseen if no peer that is up heard what was undone, and the witnesses are misled: the
// undone lives ran elsewhere or on an older release, or the machine has restarted and a peer saw an earlier stop, or a connection
// end at the moment of the copy. Queries can then miss a record until its other holder returns. A report says so whenever a node
// has restarted while another is down. What to do: delete `data.wear` after restoring a volume.
func TestAnAnswerSaysThatItTakesARestartOnTrust(t *testing.T) {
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
	const agreement = "room r: agree: no split in the records read of replicas a and b"
	restarted := map[string]string{"the machine's memory": "n0 and n2", "a peer": "n0"}
	const proviso = " Node n1 has been down since %s restarted. If a volume was rolled back then, records may be hidden until n1 returns."
	for witness, restart := range misledWitnesses {
		want := agreement + fmt.Sprintf(proviso, restarted[witness])
		for lifeIsUndone, atLast := range map[bool]string{false: "agree ", true: "misapplied on b"} {
			withCluster(t, 3, func(r *rig) {
				r.unload("a", "b")
				r.awaitWhole()
				restart(r, lifeIsUndone)
				Equal(r.T, "beside "+witness, r.firstLines(r.reader), want)
				Equal(r.T, "an export", r.firstLines(r.exported()), want)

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

func TestADeadNodeAloneAddsNoProviso(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		r.awaitWhole()
		r.kill("n1")
		Equal(r.T, "what is taken on trust", r.reportOf(r.reader).Unconfirmed, source.Restart{})
	})
}

func TestFirstFoldersOnTheFirstDaySayOnlyThatNoRoomWasFound(t *testing.T) {
	for _, wasSaved := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			if wasSaved {
				r.record("r", 1, 10, "x")
				r.reboot(r.names()...)
				for _, name := range r.names() {
					r.wipe(name)
				}
				time.Sleep(10 * time.Second)
			}
			r.expect("r", "no such room was found")
		})
	}
}
