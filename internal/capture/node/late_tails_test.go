package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

// rest puts all records into blocks.
func (r *rig) rest() {
	for _, name := range r.names() {
		Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(name), protocol.None{}))
	}
}

func TestATailThatComesAsItsPlaceExpiresIsKeptOrNotAcknowledged(t *testing.T) {
	const rooms = 60
	withCluster(t, 3, func(r *rig) {
		r.recordInRooms(rooms, 1, 5)
		r.recordInRooms(rooms, 11, 15)
		r.rest()
		time.Sleep(retention)
		var kept []string
		for i := range rooms {
			late, room := r.recorder("late"), fmt.Sprint("r", i)
			if give(late, room, 6, 10, "y"); late.Close(r.soon()) == nil {
				kept = append(kept, room)
			}
			time.Sleep(3 * history.Period(retention) / rooms)
		}
		Equal(r.T, "some tails came in time, and some didn't", len(kept) > 0 && len(kept) < rooms, true)
		for _, room := range kept {
			r.expect(room, "expired1-5 y6-10 x11-15 closed")
		}
	})
}

func TestALateTailHasEachBlockAfterItCopiedOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 5, "x")
		for pos := 11; pos <= 50; pos++ {
			r.record("r", pos, pos, "z")
		}
		time.Sleep(retention * 9 / 10)
		stored := func() int64 { return r.hosts["n0"].node.Store().Stats().BlockBytes }
		before, most := stored(), int64(0)
		r.record("r", 6, 10, "y")
		for range retention / 2 / time.Second {
			time.Sleep(time.Second)
			most = max(most, stored())
		}
		if r.expect("r", "expired1-5 y6-10 z11-50 closed"); most > 3*before {
			r.Errorf("%d bytes of blocks became %d", before, most)
		}
	})
}

func TestSparesAcknowledgeOnlyALateTailThatTheHomesKeep(t *testing.T) {
	checkALateTailOnSpares(t, retention*3/2, 10)
}

func TestSparesAcknowledgeALateTailWithinTheRetention(t *testing.T) {
	checkALateTailOnSpares(t, retention*9/10, 15)
}

func checkALateTailOnSpares(t *testing.T, late time.Duration, want history.Pos) {
	withCluster(t, 5, func(r *rig) {
		old := r.recorder("old")
		r.save(old, "r", 1, 10, "x")
		r.cut("old", "*")
		give(old, "r", 11, 15, "x")
		r.record("r", 16, 20, "y")
		time.Sleep(late)
		r.cut("old", r.order("r")[:3]...)
		r.mend("old", "*")
		_ = old.Flush(r.soon())
		log := Must(old.Log("r", "a"))
		Equal(r.T, "saved and lost", fmt.Sprint(log.Saved(), old.Stats().Lost), fmt.Sprint(want, 15-want))
		if time.Sleep(retention - time.Minute); want == 15 {
			r.expect("r", "expired1-10 x11-15 y16-20 closed")
		}
	})
}

// giveAgain has 11-20 reach n0 alone, and expire there. Then the others save records from 11 on, and n0 returns.
func (r *rig) giveAgain(to int, letter string) {
	old := r.recorder("old")
	r.save(old, "r", 1, 10, "x")
	r.awaitWhole()
	r.save(old, "other", 1, 1, "x") // an idle pump would send the first records at once, and hold the rest until those are saved
	r.cut("n0", "n1", "n2", "recorder")
	r.cut("old", "n1", "n2")
	give(old, "r", 11, 20, "y")
	time.Sleep(5 * time.Second)
	crash(old)
	r.cut("old", "*")
	r.outlive()
	r.record("r", 11, to, letter)
	r.mend("n0", "n1")
	r.mend("n0", "n2")
	time.Sleep(retention * 3 / 4)
}

func TestAnExpiredCopyEndsNoOtherRunsRetention(t *testing.T) {
	for again, want := range map[string]string{"y": "expired1-10 y11-25 closed", "z": "expired1-20 z21-25 closed"} {
		withCluster(t, 3, func(r *rig) {
			r.giveAgain(25, again)
			r.expect("r", want)
			time.Sleep(retention * 3 / 4)
			r.expect("r", "expired1-25 closed")
		})
	}
}

func TestAReturningNodeExpiresNothingThatHidesAShorterCopy(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.giveAgain(15, "y")
		if got := r.describe(r.reader, "r"); !strings.Contains(got, " y11-") {
			t.Errorf("the log is %q", got)
		}
		time.Sleep(retention * 3 / 4)
		r.expect("r", "expired1-20 silent")
	})
}

func TestASeekCountsOnlyOnWhatANodeHasSearched(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"its block has rotted": func(r *rig) { r.rot("n2") },
		"it has been emptied": func(r *rig) {
			r.kill("n2")
			r.cut("n2", "n0", "n1")
			r.hosts["n2"].fs = vfs.NewCrashableMem()
			r.start("n2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.record("r", 1, 10, "x")
				r.awaitWhole()
				r.rest()
				epoch := Must(r.reader.Logs(r.soon(), "r"))[0].Runs[0].Epoch
				fault(r)
				for _, held := range []bool{true, false} {
					request := protocol.SeekRequest{Parts: []protocol.Part{{Log: logA, Epoch: epoch, From: 1, To: 10}}, Held: held}
					if found, err := protocol.Seek.Call(r.soon(), r.client(r.admin).Wire().Peer("n2"), request); err == nil && found != 1 {
						r.Errorf("the node answers %d", found)
					}
				}
				for range 20 {
					Equal(r.T, "the first position", Must(r.reader.SeekTime(r.soon(), "r", "a", time.Unix(0, 0))), history.Pos(1))
				}
			})
		})
	}
}

func TestARefillTakesNoFloorOverRecordsThatAnotherHomeRetains(t *testing.T) {
	const rooms = 40
	withCluster(t, 3, func(r *rig) {
		r.recordInRooms(rooms, 1, 5)
		r.awaitWhole()
		r.rest()
		for i := range rooms {
			room := fmt.Sprint("r", i)
			log := Must(r.reader.Logs(r.soon(), room))[0]
			floors := store.Floors{{Room: room, Replica: "a", Epoch: log.Newest().Epoch}: {{Pos: 5, Chain: log.Tip.Chain}}}
			Check(r.hosts[name(i%2)].node.Store().Expire(room, floors))
		}
		r.kill("n2")
		r.hosts["n2"].fs = vfs.NewCrashableMem()
		r.start("n2")
		r.awaitWhole()
		for i := range rooms {
			Equal(r.T, "what it has copied", r.holds("n2", fmt.Sprint("r", i)), 5)
		}
	})
}

func TestALateTailThatNoHomeTakesHoldsUpNoOtherRoom(t *testing.T) {
	const rooms = 20
	withCluster(t, 6, func(r *rig) {
		old := r.recorder("old")
		r.save(old, "r", 1, 10, "x")
		for i := range rooms {
			r.save(old, fmt.Sprint("r", i), 1, 1, "x")
		}
		r.cut("old", "*")
		r.record("r", 16, 20, "y")
		time.Sleep(retention / 2)
		for _, home := range r.order("r")[:3] {
			r.kill(home)
		}
		r.mend("old", "*")
		time.Sleep(30 * time.Second)
		give(old, "r", 11, 15, "x")
		for i := range rooms {
			give(old, fmt.Sprint("r", i), 2, 2, "x")
		}
		time.Sleep(10 * time.Second)
		for i := range rooms {
			Equal(r.T, "what another room has saved", Must(old.Log(fmt.Sprint("r", i), "a")).Saved(), history.Pos(2))
		}
		Equal(r.T, "what the late log has saved", Must(old.Log("r", "a")).Saved(), history.Pos(10))
		for _, home := range r.order("r")[:3] {
			r.start(home)
		}
		Check(old.Flush(r.soon()))
		Equal(r.T, "once its homes are back", Must(old.Log("r", "a")).Saved(), history.Pos(15))
	})
}
