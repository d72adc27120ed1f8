package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
)

// changed is an event with other content.
func changed(n int) *recorder.Event {
	e := event(n)
	e.Payload = []byte("0")
	return e
}

// expire takes a log's positions up to one past retention.
func (w *world) expire(room string, through history.Pos) {
	l := w.log(room)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, run := range l.runs {
		run.Expired = through
	}
}

func TestExpiredPositionsAreNotAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		expired, saved history.Pos
		to             int
		want           error
	}{
		"nothing else is given":   {10, 0, 5, recorder.ErrExpired},
		"new positions follow":    {10, 12, 12, recorder.ErrExpired},
		"equal positions follow":  {5, 12, 12, recorder.ErrExpired},
		"they are the last given": {5, 0, 5, recorder.ErrExpired},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				rec := w.start(recorder.Options{CheckpointInterval: 5})
				w.must(errors.Join(w.write(rec, "r", 1, 10).Close(), rec.Flush(w.soon())))
				w.expire("r", c.expired)
				log := w.write(rec, "r", 1, c.to)
				if err := rec.Flush(w.soon()); !errors.Is(err, c.want) || log.Saved() != c.saved {
					w.Errorf("got %v, and %d is saved", err, log.Saved())
				}
				w.must(rec.Close(w.soon()))
			})
		})
	}
}

// leaveGap records 1-5 and 11-15 in two runs.
func (w *world) leaveGap() *recorder.Recorder {
	rec := w.start(recorder.Options{})
	w.must(w.write(rec, "r", 1, 5).Close())
	w.must(errors.Join(w.write(rec, "r", 11, 15).Close(), rec.Flush(w.soon())))
	return rec
}

func TestARunThatFillsAGapIsComparedBeyondIt(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.leaveGap()
		w.write(rec, "r", 6, 17)
		w.must(rec.Close(w.soon()))
		w.expect("r", "1-17 closed")
	})
	inWorld(t, 3, func(w *world) {
		rec := w.leaveGap()
		log := w.write(rec, "r", 6, 11)
		w.must(errors.Join(log.Append(changed(12)), log.Append(event(13))))
		if failure, _ := errors.AsType[*recorder.Error](rec.Close(w.soon())); failure == nil || failure.Pos != 12 || log.Saved() != 11 {
			w.Errorf("got %v, and %d is saved", failure, log.Saved())
		}
		w.expect("r", "1-15 silent")
	})
}

func TestAGapIsFilledHoweverEarlyItsLogIsOpened(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.leaveGap()
		w.open(rec, "r", "a", "b")
		time.Sleep(time.Second)
		w.write(rec, "r", 6, 10)
		w.must(rec.Close(w.soon()))
		w.expect("r", "1-15 closed")
	})
}

func TestLiveInputGoesOnAtTheRestoreAfterAConflict(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		for killAfter := range 5 { // the last is no kill
			t.Run(fmt.Sprint(pause, killAfter), func(t *testing.T) {
				inWorld(t, 3, func(w *world) {
					rec := w.startFor(pump.Live, recorder.Options{})
					w.must(w.write(rec, "r", 1, 5).Close())
					log := w.open(rec, "r")
					w.must(errors.Join(log.Append(changed(5)), log.Append(event(6))))
					if time.Sleep(pause); pause > 0 {
						w.expect("r", "1-5 silent")
					}
					w.must(errors.Join(log.Restore(&recorder.State{Pos: 7}), log.Append(event(8)), log.Close()))
					if killAfter < 4 {
						time.Sleep(time.Duration(killAfter) * 4 * time.Millisecond)
						crash(rec)
						w.sendSpool()
					} else {
						Equal(w.T, "a conflict", errors.Is(rec.Close(w.soon()), recorder.ErrConflict), true)
					}
					w.expect("r", "1-5 7-8 closed")
				})
			})
		}
	}
}

// strict turns down calls that are larger than it takes.
type strict struct {
	*model
	takes func(wire.Method, []byte) bool
}

func (s strict) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if len(body) > method.MaxRequest || s.takes != nil && !s.takes(method, body) {
		return nil, wire.ErrTooLarge
	}
	return s.model.Call(ctx, node, method, body)
}

func TestManyLongNumbersCanBeGivenAgain(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		for range 2 {
			rec := Must(hook.Open(strict{model: w.model}, recorder.Options{Spool: w.spool}))
			log := w.open(rec, "r")
			for n := 1; n <= protocol.MaxDigests; n++ {
				w.must(log.Append(&recorder.Event{Pos: history.Pos(n), ID: event(n).ID, Payload: []byte("18446744073709551615")}))
			}
			w.must(rec.Close(w.soon()))
		}
	})
}

func TestCallsThatAreTooLargeAreHalved(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := Must(hook.Open(strict{w.model, func(method wire.Method, body []byte) bool {
			var request protocol.OpenRequest
			return method != protocol.Open.Method || protocol.Decode(body, &request) == nil && len(request.Logs) <= 3 && !holdsRoom(request, "huge")
		}}, recorder.Options{Spool: w.spool}))
		for n := range 20 {
			w.write(rec, fmt.Sprint(n), 1, 1)
		}
		w.write(rec, "huge", 1, 1)
		w.mu.Lock()
		w.logs[protocol.LogID{Room: "huge", Replica: "a"}] = &modelLog{replica: "a", runs: map[uint64]*modelRun{}}
		w.mu.Unlock()
		if failure, _ := errors.AsType[*recorder.Error](rec.Close(w.soon())); failure == nil || failure.Room != "huge" || rec.Stats().Lost != 1 {
			w.Errorf("got %v, and %d lost", failure, rec.Stats().Lost)
		}
		for n := range 20 {
			w.expect(fmt.Sprint(n), "1-1 closed")
		}
		w.expect("huge", "silent")
	})
}

func holdsRoom(request protocol.OpenRequest, room string) bool {
	for _, o := range request.Logs {
		if o.Log.Room == room {
			return true
		}
	}
	return false
}

func TestALogThatStartsOverInItsExpiredPartIsNotVouchedFor(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var told []error
		rec := w.start(recorder.Options{CheckpointInterval: 5, OnError: func(err error) { told = append(told, err) }})
		for _, room := range []string{"ends there", "goes on"} {
			w.must(errors.Join(w.write(rec, room, 1, 12).Close(), rec.Flush(w.soon())))
			w.expire(room, 10)
		}
		for n := 1; n <= 5; n++ {
			w.write(rec, "goes on", n, n)
			time.Sleep(10 * time.Second)
		}
		w.expect("goes on", "1-12 silent")
		w.write(rec, "goes on", 6, 13)
		w.must(w.write(rec, "ends there", 1, 5).Close())
		time.Sleep(time.Minute)
		w.expect("goes on", "1-13 live")
		w.expect("ends there", "1-12 silent")
		_ = rec.Close(w.soon())
		Equal(w.T, "errors", len(told), 2)
	})
}
