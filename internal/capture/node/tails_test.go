package node_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// standing returns where replica a's log stands after its last record, as a reader works that out.
func (r *rig) standing() history.Checkpoint {
	log := Must(r.reader.Head(r.soon(), "r")).Logs[0]
	progress := Must(history.Resume(new(history.Origins), Must(r.reader.Checkpoint(r.soon(), "r", "a", log.End))))
	for pos := progress.Pos + 1; pos <= log.End; pos++ {
		for _, s := range Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: pos, To: pos}})) {
			if s.First() <= pos && pos <= s.Last() && progress.Pos < pos {
				Must(progress.Advance(&s.Records[pos-s.First()]))
			}
		}
	}
	return progress.Checkpoint(log.Chain)
}

func TestExpiryAfterALateTailChangesNothingThatRemains(t *testing.T) {
	for name, play := range map[string]func(*rig) (more func(n int)){
		"by number": func(r *rig) func(int) {
			r.record("r", 1, 10, "x")
			next := r.recorder("next")
			r.save(next, "r", 16, 40, "y")
			r.record("r", 11, 15, "x")
			return func(n int) { r.save(next, "r", n, n+19, "y") }
		},
		"with automatic positions": func(r *rig) func(int) {
			old, next := r.recorder("old"), r.recorder("next")
			step(old, 1, 10, "x")
			r.flush(old)
			r.cut("old", "*")
			step(old, 11, 15, "x")
			Check(Must(old.Log("r", "a")).Close())
			time.Sleep(time.Second)
			step(next, 16, 40, "y")
			r.flush(next)
			r.heal()
			r.flush(old)
			return func(n int) { step(next, n, n+19, "y"); r.flush(next) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				more := play(r)
				for n := 41; n < 120; n += 20 {
					more(n)
					before := r.standing()
					time.Sleep(retention * 2 / 3)
					Equal(r.T, fmt.Sprint("the log's end at ", n+19), r.standing(), before)
				}
				r.expect("r", "expired1-100 y101-120 live")
			})
		})
	}
}

// A node corrects the checkpoint at which retention begins, and a block that goes on past it still has the old one.
func TestAQuestionsBlocksDoNotStandInForTheCheckpointAtWhichRetentionBegins(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		old, next := r.recorder("old"), r.recorder("next")
		step(old, 1, 10, "x")
		r.flush(old)
		r.cut("old", "*")
		step(old, 11, 15, "x")
		Check(Must(old.Log("r", "a")).Close())
		time.Sleep(time.Second)
		step(next, 16, 40, "y")
		r.flush(next)
		r.heal()
		r.flush(old)
		for n := 41; n < 140; n++ {
			step(next, n, n, "y")
			r.flush(next)
			time.Sleep(retention / 40)
			log, question := Must(r.reader.Head(r.soon(), "r")).Logs[0], source.ForQuestion(r.soon(), nil)
			Must(r.reader.Read(question, "r", []source.Range{{Replica: "a", From: log.Expired + 1, To: log.End}}))
			want := Must(r.reader.Checkpoint(r.soon(), "r", "a", log.Expired))
			Equal(t, fmt.Sprint("the checkpoint at ", log.Expired), Must(r.reader.Checkpoint(question, "r", "a", log.Expired)), want)
		}
		Equal(t, "retention has passed the move", Must(r.reader.Head(r.soon(), "r")).Logs[0].Expired > 40, true)
	})
}

// mostlyUsed is a disk of which a tenth is free.
type mostlyUsed struct{ vfs.FS }

func (mostlyUsed) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 << 40, AvailBytes: 1 << 40}, nil
}

func TestALateTailIsKeptForItsOwnRetention(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill(r.names()...)
		for _, h := range r.hosts {
			h.wrap = func(fs vfs.FS) vfs.FS { return mostlyUsed{fs} }
		}
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		r.record("r", 1, 50, "x")
		r.record("r", 101, 150, "z")
		time.Sleep(retention * 9 / 10)
		r.record("r", 51, 100, "y")
		time.Sleep(retention - time.Second)
		r.expect("r", "expired1-50 y51-100 z101-150 closed")
		r.kill(r.names()...)
		r.start(r.names()...)
		r.awaitWhole()
		r.expect("r", "expired1-50 y51-100 z101-150 closed")
		time.Sleep(retention / 4)
		r.expect("r", "expired1-150 closed")
		for _, name := range r.names() {
			Equal(r.T, "the bytes in blocks", r.hosts[name].node.Store().Stats().BlockBytes, int64(0))
		}
	})
}

func TestALateTailIsKeptOnAFullDiskToo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 50, "x")
		r.record("r", 101, 150, "z")
		time.Sleep(retention * 9 / 10)
		r.record("r", 51, 100, "y")
		for _, h := range r.hosts {
			h.full.Store(true)
		}
		time.Sleep(retention - time.Second)
		r.expect("r", "expired1-50 y51-100 z101-150 closed")
		time.Sleep(retention / 4)
		r.expect("r", "expired1-150 closed")
		for _, name := range r.names() {
			Equal(r.T, "the bytes in blocks", r.hosts[name].node.Store().Stats().BlockBytes, int64(0))
		}
	})
}

func TestRecordsThatExpireBesideAHoleAreNoDamage(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		order, rec := r.order("r"), r.recorder("recorder")
		r.save(rec, "r", 1, 3, "x")
		r.awaitWhole()
		r.kill(order[1], order[2])
		r.save(rec, "r", 4, 6, "x")
		r.start(order[1])
		r.outlive()
		spare := r.hosts[order[3]].node
		run := Must(spare.Store().Room("r")).Logs[0].Runs[0]
		Equal(r.T, "what the spare can't read", fmt.Sprint(run.Damaged), "4-6")
		verified := Must(protocol.Verify.Call(r.soon(), r.reader.Wire().Peer(order[3]), protocol.None{}))
		Equal(r.T, "the damage that it reports", len(verified.Damage)+len(spare.Status().Damage), 0)
	})
}

func TestAnOpeningReadsLittleOfALongMovedRun(t *testing.T) {
	for _, checkAt := range []int{0, 100, 30_000} {
		withCluster(t, 3, func(r *rig) {
			const end = 60_000
			old, next := r.recorder("old"), r.recorder("next")
			step(old, 1, 10, "x")
			r.flush(old)
			r.cut("old", "*")
			step(old, 11, 15, "x")
			Check(Must(old.Log("r", "a")).Close())
			time.Sleep(time.Second)
			if step(next, 16, checkAt, "y"); checkAt > 0 {
				Check(Must(next.Log("r", "a")).Check(&recorder.State{Values: map[string][]byte{"k": fmt.Append(nil, checkAt), "drifted": []byte("1")}}))
			}
			step(next, max(checkAt, 15)+1, end, "y")
			Check(next.Close(r.soon()))
			r.heal()
			r.flush(old)
			r.expectLittleRead()
		})
	}
}

func TestTheSideOfAForkThatGoesOnKeepsItsOwnFloor(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		first, second := r.recorder("first"), r.recorder("second")
		Must(first.Log("r", "a"))
		r.flush(first)
		r.save(second, "r", 1, 40, "y")
		r.save(first, "r", 1, 30, "x")
		Check(first.Close(r.soon()))
		r.outlive()
		r.save(second, "r", 41, 45, "y")
		Equal(r.T, "what the floor hides", Must(r.reader.Checkpoint(r.soon(), "r", "a", 40)).Sight, history.Sight{})
	})
}

// expectLittleRead wants an opening to find where the log stands without reading much of it.
func (r *rig) expectLittleRead() {
	r.awaitWhole()

	before := r.reader.BytesRead()
	opening := protocol.Opening{Log: logA, Epoch: protocol.EpochAt(time.Now().Add(time.Second)), Tag: 1}
	opened := Must(r.reader.Open(r.soon(), protocol.OpenRequest{Logs: []protocol.Opening{opening}})).Logs[0]
	read := r.reader.BytesRead() - before

	log := Must(r.reader.Head(r.soon(), "r")).Logs[0]
	spans := Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: 1, To: log.End}}))
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
	progress := Must(history.Resume(new(history.Origins), history.Checkpoint{}))
	for _, s := range spans {
		for i := range s.Records {
			if s.Records[i].Pos > progress.Pos {
				Must(progress.Advance(&s.Records[i]))
			}
		}
	}
	Equal(r.T, "where the run begins", opened.Tail, progress.Checkpoint(log.Chain))
	if all := r.reader.BytesRead() - before - read; read > all/2 {
		r.Errorf("the opening reads %d bytes of a log of %d", read, all)
	}
}

// One node is full when the tails come, and so lets the records after them expire. Then another is lost.
func TestANodeThatMissedALateTailMakesNoOtherExpireIt(t *testing.T) {
	const rooms = 40
	for name, refilled := range map[string]bool{"the third has kept its disk": false, "the third has been refilled": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.recordInRooms(rooms, 1, 5)
				r.recordInRooms(rooms, 11, 15)
				time.Sleep(retention * 9 / 10)
				r.hosts["n1"].full.Store(true)
				time.Sleep(10 * time.Second)
				late := r.recorder("late")
				for i := range rooms {
					give(late, fmt.Sprint("r", i), 6, 10, "y")
				}
				Check(late.Close(r.soon()))
				time.Sleep(retention * 4 / 10)
				r.hosts["n1"].full.Store(false)
				r.awaitWhole()
				if r.kill("n0"); refilled {
					r.hosts["n0"].fs = vfs.NewCrashableMem()
				}
				r.start("n0")
				r.awaitWhole()
				r.kill("n2")
				for i := range rooms {
					r.expect(fmt.Sprint("r", i), "expired1-5 y6-10 x11-15 closed")
				}
				time.Sleep(retention)
				for i := range rooms {
					r.expect(fmt.Sprint("r", i), "expired1-15 closed")
				}
				Equal(r.T, "what the third keeps in the end", r.hosts["n0"].node.Store().Stats().BlockBytes, int64(0))
			})
		})
	}
}

func TestALateTailOutlivesTheDrainOfTheOneHomeThatWaitedForIt(t *testing.T) {
	const rooms = 12
	for name, cut := range map[string]bool{"it is in reach": false, "it is cut off at first": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.edit(membership.SetCopies(2))
				r.recordInRooms(rooms, 1, 5)
				r.recordInRooms(rooms, 11, 15)
				time.Sleep(retention * 9 / 10)
				r.hosts["n1"].full.Store(true)
				time.Sleep(10 * time.Second)
				late := r.recorder("late")
				for i := range rooms {
					give(late, fmt.Sprint("r", i), 6, 10, "y")
				}
				Check(late.Close(r.soon()))
				time.Sleep(retention * 4 / 10)
				r.hosts["n1"].full.Store(false)
				r.awaitWhole()
				expectTails := func() {
					for i := range rooms {
						r.expect(fmt.Sprint("r", i), "expired1-5 y6-10 x11-15 closed")
					}
				}
				expectTails()
				if cut {
					r.cut("n0", "n1", "n2")
					time.AfterFunc(30*time.Second, r.heal)
				}
				r.drain("n0", func() {})
				expectTails()
			})
		})
	}
}
