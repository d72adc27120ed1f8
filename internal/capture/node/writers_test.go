package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

var logA = protocol.LogID{Room: "r", Replica: "a"}

func (r *rig) newestEpoch() uint64 { return Must(r.reader.Logs(r.soon(), "r"))[0].Newest().Epoch }

// openAsTheDead makes a call of a recorder that has died since it sent it.
func (r *rig) openAsTheDead(epoch uint64) protocol.Outcome {
	request := protocol.OpenRequest{Session: protocol.Session{9}, Logs: []protocol.Opening{{Log: logA, Epoch: epoch}}}
	return Must(protocol.Open.Call(r.soon(), r.reader.Wire().Peer("n0"), request)).Logs[0].Outcome
}

func TestALateOpenIsRefused(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		if outcome := r.openAsTheDead(protocol.LastOfGeneration(r.newestEpoch())); outcome.Done() {
			r.Error("an epoch that is higher by luck took the log")
		}
		r.expect("r", "x1-10 closed")
	})
}

func TestAClaimThatNeverWroteCostsALiveWriterNothing(t *testing.T) {
	for _, last := range []int{10, 20, 20000} { // only a close, a batch, a stream
		withCluster(t, 3, func(r *rig) {
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, 10, "x")
			for _, from := range []int{11, last} {
				if outcome := r.openAsTheDead(protocol.NextEpoch(r.newestEpoch())); !outcome.Done() {
					r.Fatal(outcome)
				}
				r.save(rec, "r", from, last, "x")
			}
			Check(rec.Close(r.soon()))
			if head := Must(r.reader.Head(r.soon(), "r")).Logs[0]; int(head.End) != last || head.Tail != source.Closed || len(head.Missing) > 0 {
				r.Errorf("the log is %+v, want %d records", head, last)
			}
		})
	}
}

func TestRecordsThatReachedOneNodeSurviveAClaimThatNeverWrote(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 10, "x")
		r.cut("recorder", "n1", "n2")
		give(rec, "r", 11, 15, "x")
		time.Sleep(time.Second)
		r.openAsTheDead(protocol.NextEpoch(r.newestEpoch()))
		r.heal()
		r.save(rec, "r", 16, 20, "x")
		Check(rec.Close(r.soon()))
		r.expect("r", "x1-20 closed")
	})
}

func TestAFencedWriterYieldsToARealOne(t *testing.T) {
	for want, takeOver := range map[string]func(*rig, *recorder.Recorder){
		"x1-10 live":          func(r *rig, second *recorder.Recorder) { r.save(second, "r", 11, 10, "y") },
		"x1-10 closed":        func(r *rig, second *recorder.Recorder) { give(second, "r", 11, 10, "y"); Check(second.Close(r.soon())) },
		"x1-10 y11-12 silent": func(r *rig, second *recorder.Recorder) { r.save(second, "r", 11, 12, "y"); crash(second) },
	} {
		withCluster(t, 3, func(r *rig) {
			first := r.recorder("first")
			r.save(first, "r", 1, 10, "x")
			takeOver(r, r.recorder("second"))
			give(first, "r", 13, 20, "x")
			if err := first.Flush(r.soon()); !errors.Is(err, recorder.ErrFenced) {
				r.Errorf("%s: the first writer got %v", want, err)
			}
			time.Sleep(2 * protocol.MaxLag)
			r.expect("r", want)
		})
	}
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
		rec := Must(recorder.Open(recorder.Options{Destination: to, Spool: r.TempDir()}))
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
		r.record("r", 1, 10, "x")
		r.save(r.recorder("recorder"), "other", 1, 10, "x")
		session := Must(r.reader.Logs(r.soon(), "other"))[0].Newest().Session
		claim := protocol.OpenRequest{Session: session, Logs: []protocol.Opening{{Log: logA, Epoch: protocol.NextEpoch(r.newestEpoch())}}}
		Must(r.reader.Open(r.soon(), claim))
		r.expect("r", "x1-10 silent")
		Must(r.reader.Seal(r.soon(), logA))
		r.expect("r", "x1-10 sealed")
	})
}
