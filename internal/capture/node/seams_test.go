package node_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// step gives events with automatic positions, each of which raises one counter to its own number.
func step(rec *recorder.Recorder, from, to int, letter string) {
	for n := from; n <= to; n++ {
		Check(Must(rec.Log("r", "a")).Append(&recorder.Event{
			ID: history.ID{Origin: "u", Seq: uint64(n)}, Payload: fmt.Appendf(nil, "%q", letter),
			Changes: []history.Change{{Key: "k", Before: fmt.Append(nil, n-1), After: fmt.Append(nil, n)}},
		}))
	}
}

func TestWritersThatOverlapUnseenByTheClocksForkTheLog(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		for from, want := range map[int]string{11: "x1-10 chain11-13 y14-16 closed", 14: "x1-13 y14-16 closed"} {
			withCluster(t, 3, func(r *rig) {
				first, second := r.recorder("first"), r.recorder("second")
				step(first, 1, 10, "x")
				r.flush(first)
				r.cut("second", "*")
				step(second, from, from+2, "y")
				time.Sleep(time.Second / 2)
				step(first, 11, 13, "x")
				if r.flush(first); sealed {
					crash(first)
				} else {
					Check(first.Close(r.soon()))
				}
				r.heal()
				if Check(second.Close(r.soon())); sealed {
					r.seal()
				}
				r.expect("r", want)
			})
		}
	}
}

func TestARunThatNoClockDatesIsNotJoinedWhereItDoesNotFit(t *testing.T) {
	for heirs, want := range map[time.Duration]string{5 * time.Second: "x1-10 y11-15 closed", 0: "y1-4 chain5-5 x6-15 closed"} {
		withCluster(t, 3, func(r *rig) {
			r.sendUndated(heirs, true)
			r.expect("r", want)
		})
	}
}

func TestARunKeepsItsPlaceThoughTheClockIsSetBeforeItsSpoolIsSent(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), "user.test", []byte{1}, 0); err != nil || runtime.GOOS != "linux" {
		t.Skip("it takes Linux, and a file system with extended attributes")
	}
	for _, heirs := range []time.Duration{0, -time.Hour, 5 * time.Second} {
		withCluster(t, 3, func(r *rig) {
			r.sendUndated(heirs, false)
			r.expect("r", "x1-10 y11-15 closed")
		})
	}
}

func TestAForkShowsThoughOneSideHasRotted(t *testing.T) {
	for letter, want := range map[string]string{"x": "x1-20 closed", "y": "chain1-20 closed"} {
		withCluster(t, 3, func(r *rig) {
			first, second := r.recorder("first"), r.recorder("second")
			Must(first.Log("r", "a"))
			r.flush(first)
			r.save(second, "r", 1, 20, letter)
			Check(second.Close(r.soon()))
			r.awaitWhole()
			for _, name := range r.names() {
				r.rot(name)
			}
			for _, name := range r.names() {
				Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(name), protocol.None{}))
			}
			r.save(first, "r", 1, 20, "x")
			Check(first.Close(r.soon()))
			r.expect("r", want)
		})
	}
}

func TestTheListOfAReplicaThatHasLeftDoesNotCount(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		list := func(replicas []string, members ...string) []string {
			rec := r.recorder("recorder")
			for _, replica := range replicas {
				Check(Must(rec.Log("r", replica, members...)).Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: 1}}))
			}
			Check(rec.Close(r.soon()))
			time.Sleep(time.Second)
			return Must(r.reader.Head(r.soon(), "r")).Members
		}
		Equal(r.T, "at first", list([]string{"a", "b", "d"}, "a", "b", "c", "d"), []string{"a", "b", "c", "d"})
		Equal(r.T, "once d has left", list([]string{"a", "b"}, "a", "b"), []string{"a", "b"})
		Equal(r.T, "with one that joined later", list([]string{"e"}, "a", "b", "e", "f"), []string{"a", "b", "e", "f"})
	})
}

// sendUndated has a server with a fast clock die unheard, and the replica go on elsewhere. Its heir's clock is so much wrong.
func (r *rig) sendUndated(heirs time.Duration, rebooted bool) {
	r.wrongClocks = map[string]time.Duration{"old": 5 * time.Second, "heir": heirs}
	r.cut("old", "*")
	spool := r.TempDir()
	old, next := r.recorderOn("old", spool), r.recorder("next")
	step(old, 1, 10, "x")
	if crash(old); rebooted { // a copy lacks the note of the owner's clock, as good as after a reboot
		copied := r.TempDir()
		Check(os.CopyFS(copied, os.DirFS(spool)))
		spool = copied
	}
	time.Sleep(time.Second)
	step(next, 11, 15, "y")
	Check(next.Close(r.soon()))
	Check(r.recorderOn("heir", spool).Close(r.soon()))
}

// overlapOnOtherKeys has a second writer change another key, and the first go on for some time after that.
func (r *rig) overlapOnOtherKeys(by time.Duration, sealed bool) {
	first, second := r.recorder("first"), r.recorder("second")
	step(first, 1, 10, "x")
	r.flush(first)
	r.cut("second", "*")
	time.Sleep(time.Second)
	Check(Must(second.Log("r", "a")).Append(&recorder.Event{
		ID: history.ID{Origin: "v", Seq: 1}, Payload: []byte(`"y"`), Changes: []history.Change{{Key: "other", After: []byte("1")}},
	}))
	time.Sleep(by)
	step(first, 11, 13, "x")
	if r.flush(first); sealed {
		crash(first)
	} else {
		Check(first.Close(r.soon()))
	}
	r.heal()
	if Check(second.Close(r.soon())); sealed {
		r.seal()
	}
}

func TestWritersThatOverlapOnOtherKeysForkTheLog(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.overlapOnOtherKeys(time.Second/2, sealed)
			r.expect("r", "x1-10 chain11-13 y14-14 closed")
		})
	}
}

func TestFollowNoticesASeamThatTurnsIntoAFork(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		step(first, 1, 9, "x")
		r.flush(first)
		r.cut("second", "*")
		Check(Must(second.Log("r", "a")).Append(&recorder.Event{
			ID: history.ID{Origin: "v", Seq: 1}, Payload: []byte(`"y"`), Changes: []history.Change{{Key: "other", After: []byte("1")}},
		}))
		time.Sleep(50 * time.Millisecond) // too short an overlap to show without a value
		step(first, 10, 10, "x")
		r.flush(first)
		crash(first)
		r.seal()
		r.heal()
		r.flush(second)
		known := Must(r.reader.Head(r.soon(), "r")).Logs[0]
		Equal(r.T, "missing at first", len(known.Missing), 0)
		step(second, 9, 9, "y")
		r.flush(second)
		r.expect("r", "x1-8 chain9-10 y11-12 live")
		sequel := []source.Sequel{{Replica: "a", Epoch: known.Epoch, From: known.End + 1}}
		if _, err := source.Follow(r.soon(), r.reader, "r", sequel); !errors.Is(err, source.ErrNotPlain) {
			r.Errorf("following it gives %v", err)
		}
	})
}

func TestAReaderWaitsForTheHomeThatKeepsWhatTheOthersHaveExpired(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.kill("n2")
		r.outlive()
		r.start("n2")
		r.awaitWhole()
		r.cut("reader", "n2")
		time.AfterFunc(100*time.Millisecond, r.heal)
		r.expect("r", "x1-10 closed")

		r.cut("reader", "n2")
		began := time.Now()
		for range 10 {
			r.expect("r", "expired1-10 closed")
		}
		if took := time.Since(began); took >= time.Second {
			r.Errorf("a paused home costs ten heads %v", took)
		}
	})
}

func TestAFastClockOnASealedServerForksNothing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.wrongClocks = map[string]time.Duration{"first": 5 * time.Second}
		first, second := r.recorder("first"), r.recorder("second")
		step(first, 1, 10, "x")
		r.flush(first)
		crash(first)
		time.Sleep(2 * time.Second)
		Check(Must(second.Log("r", "a")).Append(&recorder.Event{
			ID: history.ID{Origin: "v", Seq: 1}, Payload: []byte(`"y"`), Changes: []history.Change{{Key: "other", After: []byte("1")}},
		}))
		Check(second.Close(r.soon()))
		r.seal()
		r.expect("r", "x1-10 y11-11 closed")
	})
}
