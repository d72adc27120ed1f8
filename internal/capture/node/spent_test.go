package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

// outlive lets all that is saved expire.
func (r *rig) outlive() { time.Sleep(retention * 3 / 2) }

// countAndClose saves records with automatic positions, by a recorder of their own.
func (r *rig) countAndClose(records int, letter string) {
	r.Helper()
	rec := r.recorder("recorder")
	count(rec, false, records, letter)
	Check(rec.Close(r.soon()))
}

func (r *rig) seal() { Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r", Replica: "a"})) }

func TestAWriterThatReturnsAfterTheRetentionIsRead(t *testing.T) {
	for name, c := range map[string]struct{ first, sealed, expiredAgain bool }{
		"its run is the log's first":       {first: true, expiredAgain: true},
		"its run is the last that expired": {},
		"its run was sealed":               {sealed: true, expiredAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				old := r.recorder("old")
				if c.first {
					give(old, "r", 1, 10, "x")
				} else {
					r.record("r", 1, 10, "x")
				}
				r.save(old, "r", 11, 20, "x")
				if c.sealed {
					r.cut("old", "*")
					r.seal()
					r.heal()
				}
				want := "expired1-20 y21-40 x41-50 "
				if c.expiredAgain {
					r.record("r", 21, 30, "y")
					want = "expired1-30 y31-40 x41-50 "
				}
				r.outlive()
				if !c.expiredAgain {
					r.record("r", 21, 30, "y")
				}
				r.record("r", 31, 35, "y")
				r.record("r", 36, 40, "y")
				r.awaitWhole()
				r.save(old, "r", 41, 50, "x")
				r.expect("r", want+"live")

				Check(old.Close(r.soon()))
				r.record("r", 51, 52, "z")
				for _, name := range r.names() {
					r.kill(name)
					r.hosts[name].fs = vfs.NewCrashableMem()
					r.start(name)
					r.awaitWhole()
				}
				r.expect("r", want+"z51-52 closed")
			})
		})
	}
}

func TestASpoolFillsItsGapAfterItsRunHasExpired(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		spool := r.TempDir()
		old := r.recorderOn("old", spool)
		r.save(old, "r", 11, 20, "x")
		r.cut("old", "*")
		give(old, "r", 21, 25, "x")
		crash(old)
		r.outlive()
		r.record("r", 26, 30, "y")
		r.record("r", 31, 40, "y")
		Check(r.recorderOn("heir", spool).Close(r.soon()))
		r.record("r", 41, 42, "z")
		r.expect("r", "expired1-20 x21-25 y26-40 z41-42 closed")
	})
}

func TestAFirstWriterThatOutlivesTheTakeoverForksTheLog(t *testing.T) {
	for openings, want := range []string{"chain1-20 closed", "chain1-16 z17-18 closed", "chain1-16 z17-20 closed"} {
		withCluster(t, 3, func(r *rig) {
			old := r.recorder("old")
			count(old, false, 10, "x")
			r.flush(old)
			r.countAndClose(5, "y")
			r.countAndClose(0, "y")
			r.outlive()
			for range openings {
				r.countAndClose(2, "z")
			}
			count(old, false, 5, "x")
			if err := old.Close(r.soon()); !errors.Is(err, recorder.ErrExpired) && !errors.Is(err, recorder.ErrFenced) {
				r.Errorf("the first writer gets %v", err)
			}
			Equal(r.T, "after so many openings, "+fmt.Sprint(openings), r.describe(r.reader, "r"), want)
			Equal(r.T, "the verdict", r.answer(r.reader), "refused chain")
		})
	}
}

func TestATailWhosePlaceHasExpiredIsNotAcknowledged(t *testing.T) {
	for _, openings := range []int{0, 3} {
		withCluster(t, 3, func(r *rig) {
			old := r.recorder("old")
			r.save(old, "r", 1, 10, "x")
			r.cut("old", "*")
			give(old, "r", 11, 15, "x")
			r.record("r", 16, 20, "y")
			r.outlive()
			for range openings {
				r.record("r", 21, 22, "z")
			}
			r.heal()
			if err := old.Flush(r.soon()); !errors.Is(err, recorder.ErrExpired) {
				r.Errorf("the recorder gets %v", err)
			}
			Equal(r.T, "saved and lost", fmt.Sprint(Must(old.Log("r", "a")).Saved(), old.Stats().Lost), "10 5")
		})
	}
}

func TestAnUnheardRunKeepsItsPlaceAmongEmptyOnes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(5, "w")
		spool := r.TempDir()
		old := r.recorderOn("old", spool)
		r.cut("old", "*")
		count(old, false, 5, "x")
		crash(old)
		time.Sleep(time.Second)
		r.countAndClose(0, "")
		r.countAndClose(5, "y")
		r.countAndClose(5, "z")
		Check(r.recorderOn("heir", spool).Close(r.soon()))
		r.countAndClose(0, "")
		r.awaitWhole()
		r.expectSound("w1-5 x6-10 y11-15 z16-20 closed")
	})
}

// lagBehind has n2 miss some time, so that it expires records later than the others. They expire
// three short runs, and the log is opened twice more.
func (r *rig) lagBehind(first func()) {
	r.record("r", 1, 3, "x")
	r.outlive()
	r.record("r", 4, 6, "x")
	r.record("r", 7, 9, "x")
	r.awaitWhole()
	Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer("n2"), protocol.None{})) // which puts all its records at rest
	first()
	r.kill("n2")
	r.outlive()
	r.record("r", 10, 12, "y")
	r.record("r", 13, 15, "y")
	r.start("n2")
	r.awaitWhole()
}

func TestANodeThatExpiresLateFindsNoDamage(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.lagBehind(func() {})
		r.outlive()
		r.awaitWhole()
		Equal(r.T, "damaged blocks", r.hosts["n2"].node.Store().Stats().DamagedBlocks, int64(0))
		r.expect("r", "expired1-15 closed")
	})
}

func TestRotInASpentRunIsForgotten(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.lagBehind(func() { r.rot("n2") })
		verified := Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer("n2"), protocol.None{}))
		Equal(r.T, "the damage", len(verified.Damage), 0)
		Equal(r.T, "the runs", len(Must(r.hosts["n2"].node.Store().Room("r")).Logs[0].Runs), 3)
	})
}

func TestEveryHomeGetsTheFloorAtWhichReadersBegin(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.lagBehind(func() {})
		r.kill("n0")
		r.hosts["n0"].fs = vfs.NewCrashableMem()
		r.start("n0")
		r.awaitWhole()
		for _, name := range r.names() {
			oldest := Must(r.hosts[name].node.Store().Room("r")).Logs[0].Runs[0]
			Equal(r.T, "where the log begins on "+name, oldest.Expired, history.Pos(9))
		}
		r.kill("n1")
		r.record("r", 16, 18, "z")
		r.expect("r", "expired1-9 y10-15 z16-18 closed")
	})
}

func TestAnEndLineDoesNotEndAWriterThatHasGonePastIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		writer, ender := r.recorder("writer"), r.recorder("ender")
		r.save(writer, "r", 1, 6, "x")
		Check(Must(ender.Log("r", "a")).End())
		r.flush(ender)
		r.expect("r", "x1-6 closed")
		r.save(writer, "r", 7, 10, "x")
		r.expect("r", "x1-10 live")
	})
}

func TestARunThatTookItselfForTheFirstKeepsItsRestore(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, next := r.recorder("old"), r.recorder("next")
		r.cut("old", "*")
		Check(count(old, false, 5, "x").Close())
		time.Sleep(time.Second)
		count(next, true, 5, "y")
		Check(next.Close(r.soon()))
		r.heal()
		r.flush(old)
		r.outlive()
		Equal(r.T, "what the floor hides", Must(r.reader.Checkpoint(r.soon(), "r", "a", 11)).Sight, history.Sight{})
	})
}

func TestAnEmptyRunStaysSpentWhenTheOneThatSaidSoIsEmptyToo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.countAndClose(5, "x")
		rec := r.recorder("recorder")
		Must(rec.Log("r", "a"))
		r.flush(rec)
		r.awaitWhole()
		r.kill("n2") // which misses the close
		Check(rec.Close(r.soon()))
		for _, records := range []int{5, 0, 5, 5} {
			r.countAndClose(records, "y")
		}
		r.start("n2")
		r.awaitWhole()
		r.expect("r", "x1-5 y6-20 closed")
	})
}

func TestAnEndClosesALogWhoseLastRecordsAPartitionHid(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		nodes, killed := r.order("r"), r.recorder("killed")
		r.save(killed, "r", 1, 10, "x")
		r.awaitWhole()
		for _, near := range []string{nodes[0], nodes[3], "killed"} {
			r.cut(near, nodes[1], nodes[2], nodes[4], "next")
		}
		r.save(killed, "r", 11, 20, "x")
		crash(killed)
		time.Sleep(30 * time.Second)
		next := r.recorder("next")
		Check(Must(next.Log("r", "a")).End())
		Check(next.Close(r.soon()))
		r.heal()
		r.awaitWhole()
		time.Sleep(15 * time.Second)
		r.expect("r", "x1-20 closed")
	})
}
