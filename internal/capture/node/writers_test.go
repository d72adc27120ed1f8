package node_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

var logA = protocol.LogID{Room: "r", Replica: "a"}

func (r *rig) newestEpoch() uint64 { return Must(r.reader.Logs(r.soon(), "r"))[0].Newest().Epoch }

// openAsTheDead makes a call of a recorder that has died since it sent it.
func (r *rig) openAsTheDead() {
	opening := protocol.Opening{Log: logA, Epoch: protocol.NextEpoch(r.newestEpoch()), Tag: rand.Uint64()}
	request := protocol.OpenRequest{Session: protocol.Session{9}, Logs: []protocol.Opening{opening}}
	Equal(r.T, "the outcome", Must(protocol.Open.Call(r.soon(), r.reader.Wire().Peer("n0"), request)).Logs[0].Outcome, protocol.Outcome{})
}

func TestALateOpenIsRefused(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		late := protocol.OpenRequest{Session: protocol.Session{9}, Logs: []protocol.Opening{{Log: logA, Epoch: r.newestEpoch() - 1, Tag: 1}}}
		Equal(r.T, "the outcome", Must(protocol.Open.Call(r.soon(), r.reader.Wire().Peer("n0"), late)).Logs[0].Outcome, protocol.Outcome{Later: r.newestEpoch()})
		r.expect("r", "x1-10 closed")
	})
}

func TestRecordsThatReachedOneNodeSurviveAClaimThatNeverWrote(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.cut("recorder", "n1", "n2")
		give(rec, "r", 11, 15, "x")
		time.Sleep(time.Second)
		r.openAsTheDead()
		r.heal()
		r.save(rec, "r", 16, 20, "x")
		Check(rec.Close(r.soon()))
		r.expect("r", "x1-20 silent") // the dead one may have accepted records
		Must(r.reader.Seal(r.soon(), logA))
		r.expect("r", "x1-20 sealed")
	})
}

func TestAWriterThatHasBeenTakenOverSavesAllAndHidesNothing(t *testing.T) {
	for want, takeOver := range map[string]func(*rig, *recorder.Recorder){
		"x1-10 gap11-12 x13-20 live":   func(r *rig, second *recorder.Recorder) { r.save(second, "r", 11, 10, "y") },
		"x1-10 gap11-12 x13-20 closed": func(r *rig, second *recorder.Recorder) { give(second, "r", 11, 10, "y"); Check(second.Close(r.soon())) },
		"x1-10 y11-12 x13-20 silent":   func(r *rig, second *recorder.Recorder) { r.save(second, "r", 11, 12, "y"); crash(second) },
	} {
		withCluster(t, 3, func(r *rig) {
			first := r.recorder("first")
			r.save(first, "r", 1, 10, "x")
			takeOver(r, r.recorder("second"))
			give(first, "r", 13, 20, "x")
			Check(first.Close(r.soon()))
			time.Sleep(2 * protocol.MaxLag)
			r.expect("r", want)
		})
	}
}

func TestAClaimThatNeverWroteCostsALiveWriterNoRecord(t *testing.T) {
	for _, last := range []int{10, 20, 20000} { // only a close, a batch, a stream
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, 10, "x")
			for _, from := range []int{11, last} {
				r.openAsTheDead()
				r.save(rec, "r", from, last, "x")
			}
			Must(r.reader.Seal(r.soon(), logA))
			Equal(r.T, "the tail", Must(r.reader.FreshHead(r.soon(), "r", nil)).Logs[0].Tail, source.Live)
			Check(rec.Close(r.soon()))
			if head := Must(r.reader.Head(r.soon(), "r")).Logs[0]; int(head.End) != last || head.Tail != source.Sealed || len(head.Missing) > 0 {
				r.Errorf("the log is %+v, want %d records", head, last)
			}
		})
	}
}

func TestAClaimThatItsRunGaveUpCountsForNothing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		run := Must(r.reader.Logs(r.soon(), "r"))[0].Newest()
		late := protocol.Claim{Epoch: run.Epoch - 1, Tag: run.Tag, Session: run.Session}
		Must(protocol.PutClaims.Call(r.soon(), r.reader.Wire().Peer("n0"), []protocol.LogClaim{{Log: logA, Claim: late}}))
		r.awaitWhole()
		r.expect("r", "x1-10 closed")
	})
}

func TestARunFollowsOneWhoseClockWasAhead(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		ahead := protocol.Claim{Epoch: protocol.EpochAt(time.Now().Add(time.Hour)), Tag: 1, End: 3, Closed: true}
		Must(r.reader.Declare(r.soon(), protocol.DeclareRequest{Logs: []protocol.LogClaim{{Log: logA, Claim: ahead}}}))
		rec := r.recorder("recorder")
		count(rec, false, 2, "x")
		Check(rec.Close(r.soon()))
		r.expect("r", "gap1-3 x4-5 closed")
	})
}

// detour holds up the packs of some rooms.
type detour struct {
	uplink.Destination
	delays map[string]time.Duration
}

func (d detour) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Append {
		for _, run := range Must(new(pack.Decoder).Decode(body)) {
			if wait.For(ctx, d.delays[run.Room]) != nil {
				return nil, ctx.Err()
			}
		}
	}
	return d.Destination.Call(ctx, node, method, body)
}

func TestALogThatCannotBeSavedLeavesTheOthersTheirVerdicts(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		config := Must(r.admin.Authority.Issue("recorder", cluster.RoleRecorder, r.admin.Map))
		to := detour{uplink.Cluster(config, r.dialer("recorder")), map[string]time.Duration{"stuck": time.Minute, "slow": time.Second}}
		rec := Must(hook.Open(to, recorder.Options{Spool: r.TempDir()}))
		defer crash(rec)
		give(rec, "stuck", 1, 5, "x")
		time.Sleep(2 * protocol.MaxLag)
		for n := 1; n <= 5; n++ {
			for room, limit := range map[string]time.Duration{"fine": time.Second / 2, "slow": 2 * time.Second} {
				give(rec, room, n, n, "x")
				time.Sleep(100 * time.Millisecond)
				began := time.Now()
				if log := Must(r.reader.FreshHead(r.soon(), room, nil)).Logs[0]; log.Tail != source.Live || int(log.End) != n || time.Since(began) > limit {
					r.Errorf("after %v room %s is %+v, want it live at %d", time.Since(began), room, log, n)
				}
			}
		}
		r.expect("fine", "x1-5 live")
		r.expect("stuck", "silent")
		if tail := Must(r.reader.FreshHead(r.soon(), "stuck", nil)).Logs[0].Tail; tail != source.Silent || r.hosts["n0"].node.Status().Stalled != 1 {
			r.Errorf("the stuck log is %s, and a node says %+v", tails[tail], r.hosts["n0"].node.Status())
		}
		time.Sleep(time.Minute)
		r.expect("stuck", "x1-5 live")
	})
}

func TestALogThatALiveRecorderHasGivenUpCanBeSealed(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		Check(Must(rec.Log("r", "a")).Stop())
		r.flush(rec)
		r.expect("r", "x1-10 silent")
		Must(r.reader.Seal(r.soon(), logA))
		r.expect("r", "x1-10 sealed")
	})
}
