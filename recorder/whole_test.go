package recorder_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// These tests are about when a log may pass for whole.

func (w *world) ended() context.Context {
	ctx, cancel := context.WithCancel(w.Context())
	cancel()
	return ctx
}

// sendSpool has another recorder send what is left, and waits until no vouch counts any more.
func (w *world) sendSpool() {
	w.Helper()
	w.set(healthy, w.Map().Nodes...)
	w.must(w.start(recorder.Options{}).Close(w.soon()))
	time.Sleep(time.Minute)
}

func TestStopWithAnEndedContextLeavesLogsUnclosed(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.write(rec, "r", 1, 5)
		_ = rec.Stop(w.ended())
		w.sendSpool()
		w.expect("r", "1-5 silent")
	})
}

func TestAStoppingRecorderVouchesForNothing(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.write(rec, "r", 1, 5)
		w.must(rec.Flush(w.soon()))
		w.set(refusing, w.Map().Nodes[1:]...)
		w.write(rec, "stuck", 1, 1)
		w.mu.Lock()
		w.partly = true
		w.mu.Unlock()
		time.AfterFunc(30*time.Second, func() { w.expect("r", "1-5 silent") })
		_ = rec.Stop(w.soon())
	})
}

func TestALogWithOnlyMembersIsNotClosed(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(w.write(rec, "old", 1, 5).Close())
		w.open(rec, "old", "a", "b")
		w.open(rec, "new", "a", "b")
		w.must(rec.Stop(w.soon()))
		time.Sleep(time.Minute)
		w.expect("old", "1-5 silent")
		w.expect("new", "silent")
	})
}

func TestALogThatIsStoppedInAnOutageStaysUnclosed(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(errors.Join(w.write(rec, "r", 1, 5).Close(), rec.Flush(w.soon())))
		w.set(down, w.Map().Nodes...)
		w.must(w.open(rec, "r").Stop())
		_ = rec.Stop(w.soon())
		w.sendSpool()
		w.expect("r", "1-5 silent")
	})
}

func TestAHostsLogThatFailsStaysUnclosed(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(w.write(rec, "r", 1, 5).Close())
		w.must(errors.Join(w.open(rec, "r").Append(changed(5)), w.open(rec, "r").Append(event(6))))
		Equal(w.T, "a conflict", errors.Is(rec.Close(w.soon()), recorder.ErrConflict), true)
		Equal(w.T, "lost", rec.Stats().Lost, uint64(1))
		w.expect("r", "1-5 silent")
	})
}

func TestCloseWaitsForTheHostsQueue(t *testing.T) {
	for want, failure := range map[string]error{"1-6 closed": nil, "1-6 silent": errors.New("stuck")} {
		inWorld(t, 3, func(w *world) {
			closing := w.soon()
			var rec *recorder.Recorder
			rec = w.start(recorder.Options{CatchUp: func(ctx context.Context) error {
				if ctx != closing {
					return nil
				}
				w.write(rec, "r", 6, 6)
				return failure
			}})
			w.write(rec, "r", 1, 5)
			Equal(w.T, "the error", errors.Is(rec.Close(closing), failure), true)
			w.expect("r", want)
		})
	}
}

func TestRunsThatWereTakenOverOutliveFurtherKills(t *testing.T) {
	for _, give := range []func(int) *recorder.Event{event, counted} {
		inWorld(t, 3, func(w *world) {
			rec := w.start(recorder.Options{})
			w.must(errors.Join(w.open(rec, "r").Append(give(1)), w.open(rec, "r").Append(give(2))))
			for range 8 { // sessions are random, and each must outrank the last
				crash(rec)
				rec = w.start(recorder.Options{})
				time.Sleep(time.Minute)
				w.expect("r", "1-2 live")
			}
			w.must(rec.Close(w.soon()))
			w.expect("r", "1-2 closed")
			Equal(w.T, "files left", len(Must(os.ReadDir(w.spool))), 0)
		})
	}
}

func TestASpoolWhoseOwnerIsStillDyingIsSent(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		dying := Must(hook.Open(frozen{w.model, make(chan struct{})}, recorder.Options{Spool: w.spool}))
		w.must(errors.Join(w.open(dying, "r").Append(counted(1)), w.open(dying, "r").Append(counted(2))))
		time.Sleep(time.Second)
		rec := w.start(recorder.Options{})
		w.must(w.open(rec, "r").Append(counted(3)))
		time.Sleep(3 * time.Second)
		crash(dying)
		time.Sleep(5 * time.Second)
		w.expect("r", "1-3 live")
	})
}

func TestAnEventWithAWrongPositionLeavesAGap(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, huge := w.start(recorder.Options{}), event(2)
		huge.Pos = history.MaxPos + 1
		for room, events := range map[string][]*recorder.Event{
			"given": {counted(1), event(2), counted(3)}, "huge": {counted(1), huge, counted(3)}, "left out": {event(1), counted(2)},
		} {
			for i, e := range events {
				Equal(w.T, "invalid", errors.Is(w.open(rec, room).Append(e), recorder.ErrInvalid), i == 1)
			}
		}
		w.must(rec.Close(w.soon()))
		Equal(w.T, "lost", rec.Stats().Lost, uint64(3))
		w.expect("given", "1-1 3-3 closed")
		w.expect("huge", "1-1 3-3 closed")
		w.expect("left out", "1-1 end 2 closed")
	})
}

// reborn is a cluster whose nodes say that they have lost their disks.
type reborn struct {
	*model
	incarnations protocol.Incarnations
}

func (r *reborn) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	reply, err := r.model.Call(ctx, node, method, body)
	if method != protocol.Vouch.Method || err != nil {
		return reply, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var vouch protocol.VouchReply
	err = protocol.Decode(reply, &vouch)
	vouch.Incarnations = r.incarnations
	return protocol.Encode(vouch), err
}

func TestLogsThatAllNodesHaveLostPartOfAreNotWhole(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		nodes := &reborn{model: w.model}
		rec := Must(hook.Open(nodes, recorder.Options{Spool: w.spool}))
		defer crash(rec)
		rooms, backup := []string{"idle", "grown", "closed since"}, map[*modelRun]modelRun{}
		for _, room := range rooms {
			w.write(rec, room, 1, 5)
		}
		w.must(rec.Flush(w.soon()))
		w.mu.Lock()
		for _, log := range w.logs {
			for _, run := range log.runs {
				kept := *run
				kept.Extents = append([]protocol.Extent(nil), run.Extents...)
				backup[run] = kept
			}
		}
		w.mu.Unlock()
		w.write(rec, "grown", 6, 9)
		w.must(errors.Join(w.write(rec, "closed since", 6, 9).Close(), rec.Flush(w.soon())))
		w.mu.Lock()
		for run, kept := range backup {
			*run = kept
		}
		nodes.incarnations = protocol.Incarnations{"n1": 1, "n2": 1, "n3": 1}
		w.mu.Unlock()
		time.Sleep(time.Minute)
		for i, want := range []string{"1-5 live", "1-5 end 9 live", "1-5 silent"} {
			w.expect(rooms[i], want)
		}
	})
}

func TestAStoppedRunWhoseRecordsAreLostIsNotTakenForEmpty(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(errors.Join(w.open(rec, "r").Append(counted(1)), w.open(rec, "r").Close(), rec.Flush(w.soon())))
		w.set(down, w.Map().Nodes...)
		w.must(w.open(rec, "r").Append(padded(2, 100)))
		_ = rec.Stop(w.soon())
		w.spoil("<2><2>")
		w.sendSpool()
		w.expect("r", "1-1 silent")
	})
}
