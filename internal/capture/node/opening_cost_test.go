package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestAnOpeningCostsNothingByTheLogsRuns(t *testing.T) {
	const runs = 30
	for name, c := range map[string]struct {
		nodes int
		run   func(r *rig, n int)
		want  string
	}{
		"by number": {5, func(r *rig, n int) { r.record("r", n, n, "x") }, fmt.Sprintf("x1-%d closed", runs)},
		"by number, after a crash": {3, func(r *rig, n int) {
			rec := r.recorder("recorder")
			r.save(rec, "r", n, n, "x")
			crash(rec)
		}, ""},
		"automatic, after a crash": {3, func(r *rig, n int) {
			rec := r.recorder("recorder")
			step(rec, n, n, "x")
			r.flush(rec)
			crash(rec)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, c.nodes, func(r *rig) {
				var costs []uint64
				for n := 1; n <= runs; n++ {
					before := r.answerBytes()
					c.run(r, n)
					time.Sleep(100 * time.Millisecond) // for the third home
					costs = append(costs, r.answerBytes()-before)
				}
				// Repair asks for a head now and then, so the cheapest of a few stands for them.
				if early, late := min(costs[7], costs[8], costs[9]), min(costs[runs-3], costs[runs-2], costs[runs-1]); late > early {
					r.Errorf("the tenth run takes %d bytes of answers, and the last %d", early, late)
				}
				if c.want != "" {
					r.expectSound(c.want)
				}
				r.awaitWhole()
				last := r.claimsOn(r.order("r")[0], "r")[runs-2:]
				Equal(r.T, "the run that the last goes on from", last[1].Base.Epoch, last[0].Epoch)
			})
		})
	}
}

func TestAnOpeningSeesPastALastRunThatFilledAGap(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		for n := 1; n <= 20; n++ {
			r.record("r", n, n, "x")
		}
		r.record("r", 31, 40, "x")
		r.record("r", 21, 30, "x")
		r.record("r", 31, 45, "x")
		r.expectSound("x1-45 closed")
		r.awaitWhole()
		Equal(r.T, "where the last run goes on from", r.claimsOn("n0", "r")[22].Base.Pos, history.Pos(40))
	})
}

func TestARunThatBeginsWithARestoreHasNoTailWorkedOut(t *testing.T) {
	for _, first := range []history.Pos{0, 11} {
		withCluster(t, 3, func(r *rig) {
			old := r.recorder("old")
			step(old, 1, 10, "x")
			Check(old.Close(r.soon()))
			r.awaitWhole()
			look := protocol.Claim{Epoch: protocol.EpochAt(time.Now().Add(time.Second)), Restored: 1}
			tail := Must(r.ride(r.reader.Wire().Peer("n0"), protocol.Look, "r", look)).Opened.Tail
			Equal(r.T, "the tail's position and cut", []any{tail.Pos, len(tail.Cut)}, []any{history.Pos(10), 0})

			next := r.recorder("next")
			log := Must(next.Log("r", "a"))
			Check(log.Restore(&recorder.State{Pos: first, Cut: map[string]uint64{"u": 10}}))
			for n := range history.Pos(30) {
				Check(log.Append(&recorder.Event{Pos: min(first, 1) * (first + 1 + n), ID: history.ID{Origin: "u", Seq: uint64(11 + n)}, Payload: []byte(`"y"`)}))
			}
			Check(next.Close(r.soon()))
			Equal(r.T, "the calls for tails", int(r.work(protocol.Tails.Method).Calls), 0)
			r.expectSound("x1-10 restore11-11 y12-41 closed")
		})
	}
}

func TestAnOpeningAndAMoveTakeOneRoundLess(t *testing.T) {
	const round = 250 * time.Millisecond
	withCluster(t, 3, func(r *rig) {
		config := Must(r.admin.Authority.Issue("recorder", cluster.RoleRecorder, r.admin.Map))
		rec := Must(hook.Open(uplink.Cluster(config, r.dialer("recorder")), recorder.Options{Spool: r.TempDir(), FlushInterval: round}))
		r.Cleanup(func() { crash(rec) })
		busy := 0
		await := func(isDone func() bool) time.Duration {
			began := time.Now()
			for ; !isDone(); time.Sleep(10 * time.Millisecond) {
				busy++
				give(rec, "busy", busy, busy, "x") // which keeps the rounds apart
			}
			return time.Since(began)
		}
		await(func() bool { return r.holds("n0", "busy") > 100 })
		step(rec, 1, 1, "x")
		log := Must(rec.Log("r", "a"))
		if took := await(func() bool { return log.Saved() == 1 }); took > 2*round {
			r.Errorf("a run's first record took %v", took)
		}
		step(rec, 2, 2, "x")
		Check(log.Close())
		if took := await(func() bool { return r.claimsOn("n0", "r")[0].Closed }); took > round+round/4 {
			r.Errorf("its last one and its close took %v", took)
		}
	})
}

func TestDeadSpoolsThatRepeatEachOtherAreComparedWithNoCall(t *testing.T) {
	for letter, want := range map[string][]int{"x": {18, 1}, "y": {17, 2}} { // of the last life, which may contradict the others
		withCluster(t, 3, func(r *rig) {
			spool := r.TempDir()
			r.record("r", 1, 10, "x")
			for life := 1; life <= 8; life++ {
				r.cut("looping", "*")
				rec := r.recorderOn("looping", spool)
				give(rec, "r", 6, 10+life, map[bool]string{false: "x", true: letter}[life == 8])
				time.Sleep(time.Second)
				crash(rec)
			}
			r.heal()
			r.flush(r.recorderOn("looping", spool))
			time.Sleep(time.Second)
			Equal(r.T, "the records, and the comparisons", []int{r.holds("n0", "r"), int(r.work(protocol.Compare.Method).Calls)}, want)
		})
	}
}
