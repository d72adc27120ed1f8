package recorder_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
)

// world is a model cluster and a spool folder, on a fake clock.
type world struct {
	*testing.T
	*model
	spool string
}

func inWorld(t *testing.T, nodes int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t, newModel(nodes), t.TempDir()}
		test(w)
		if len(w.violations) > 0 {
			t.Errorf("the recorder broke the protocol: %q", w.violations)
		}
	})
}

func (w *world) start(options recorder.Options) *recorder.Recorder {
	w.Helper()
	return w.startFor(pump.Host, options)
}

func (w *world) startFor(input pump.Input, options recorder.Options) *recorder.Recorder {
	w.Helper()
	if options.Spool == "" {
		options.Spool = w.spool
	}
	if options.OnWarning == nil {
		options.OnWarning = func(error) {}
	}
	// No node may be counted twice, or before it has answered.
	options.OnSaved = func(l *recorder.Log, pos history.Pos) {
		w.mu.Lock()
		defer w.mu.Unlock()
		r := w.logs[protocol.LogID{Room: l.Room(), Replica: l.Replica()}].records[pos]
		w.require(r != nil && len(r.holders) >= 2, "%s: %d was acknowledged too soon", l.Room(), pos)
	}
	rec, err := hook.OpenFor(input, w.model, options)
	w.must(err)
	w.Cleanup(func() { crash(rec) })
	return rec
}

func crash(rec *recorder.Recorder) { hook.Kill(rec) }

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// soon bounds a wait, which would otherwise spin on the fake clock for ever.
func (w *world) soon() context.Context {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) open(rec *recorder.Recorder, room string, members ...string) *recorder.Log {
	w.Helper()
	log, err := rec.Log(room, "a", members...)
	w.must(err)
	return log
}

func event(n int) *recorder.Event {
	return &recorder.Event{
		Pos: history.Pos(n), ID: history.ID{Origin: "a", Seq: uint64(n)}, Payload: []byte(`{"op":"add","key":"k","n":1}`),
		Changes: []history.Change{{Key: "k", Before: fmt.Append(nil, n-1), After: fmt.Append(nil, n)}},
	}
}

func counted(n int) *recorder.Event {
	e := event(n)
	e.Pos = 0
	return e
}

func (w *world) write(rec *recorder.Recorder, room string, from, to int) *recorder.Log {
	w.Helper()
	log := w.open(rec, room)
	for n := from; n <= to; n++ {
		w.must(log.Append(event(n)))
	}
	return log
}

func (w *world) expect(room, want string) {
	w.Helper()
	if got := w.summary(room); got != want {
		w.Errorf("room %s is %q, want %q", room, got, want)
	}
}

func TestAnIdleLogStaysLiveAndClosesCleanly(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{CheckpointInterval: 10})
		log := w.write(rec, "r", 1, 35)
		time.Sleep(time.Minute)
		w.expect("r", "1-35 live")
		w.open(rec, "r", "b", "a")
		w.must(rec.Close(w.soon()))
		w.expect("r", "1-35 closed")
		if l := w.log("r"); log.Saved() != 35 || l.checkpoints != 3 || !slices.Equal(l.members, []string{"a", "b"}) {
			w.Errorf("saved %d, with %d checkpoints and the members %q", log.Saved(), l.checkpoints, l.members)
		}
		if left, _ := os.ReadDir(w.spool); len(left) > 0 {
			w.Errorf("the spool folder still holds %v", left)
		}
		if err := log.Append(event(36)); !errors.Is(err, recorder.ErrClosed) {
			w.Errorf("an append after Close gave %v", err)
		}
	})
}

func TestRecordsAreMadeCanonical(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		a1, b2 := history.ID{Origin: "a", Seq: 1}, history.ID{Origin: "b", Seq: 2}
		values := map[string][]byte{"y": []byte("2.0"), "x": []byte(`{"b":1, "a":2}`), "z": []byte("null")}
		hash, err := recorder.HashState(maps.All(values))
		w.must(errors.Join(err,
			log.Restore(&recorder.State{Cut: map[string]uint64{"b": 2, "a": 1}, Values: values}),
			log.Append(&recorder.Event{
				ID: history.ID{Origin: "c", Seq: 1}, Parents: []history.ID{b2, a1, b2}, Payload: []byte(` {"z":1e2,"a":null}`), Build: "kv",
				Changes: []history.Change{{Key: "y", Before: []byte("2"), After: []byte("null")}, {Key: "w", After: []byte(`"\u0041"`)}},
			}),
			log.Append(&recorder.Event{
				ID: history.ID{Origin: "c", Seq: 2}, Time: time.Unix(1, 5), Build: "v2", OwnHash: "h2",
				Whole: &recorder.Whole{Before: "h1", After: "h2", State: []byte("[ 1 ]")},
			}),
			log.Check(&recorder.State{Hash: hash}),
			rec.Close(w.soon())))
		for i, want := range []string{
			`"restore":{"cut":{"a":1,"b":2},"state":{"x":{"a":2,"b":1},"y":2}}}`,
			`"id":"c:1","parents":["a:1","b:2"],"payload":{"a":null,"z":100},"before":{"w":null,"y":2},"after":{"w":"A","y":null}}`,
			`"id":"c:2","parents":[],"payload":null,"whole":{"before":"h1","after":"h2","state":[1]},"time":"1970-01-01T00:00:01.000000005Z","reducer":"v2","own_hash":"h2"}`,
			`"check":{"hash":"` + w.log("r").records[1].Extra.State.String() + `"}}`,
		} {
			// The same line, given to `record`, must be the same content.
			saved := w.log("r").records[history.Pos(i+1)]
			line, err := new(lines.Parser).Parse(fmt.Appendf(nil, `{"room":"r","replica":"a","pos":%d,%s`, i+1, want))
			if w.must(err); !slices.Equal(line.Record.AppendContent(nil), saved.content) {
				w.Errorf("got %s, want %s", lines.Append(nil, "r", "a", &saved.Record, nil), want)
			}
		}
	})
}

func TestRecordsKeepSignsAndExactDecimalsApart(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		const long = "0.10000000000000001"
		rec := w.start(recorder.Options{ExactDecimals: true})
		log := w.open(rec, "r")
		w.must(log.Append(&recorder.Event{ID: event(1).ID, Build: "v1", Payload: []byte(long), Changes: []history.Change{
			{Key: "z", Before: []byte(`{"y":-0,"x":0}`), After: []byte(long)}, {Key: "a", Before: []byte("0"), After: []byte("-0")},
		}}))
		w.must(log.Check(&recorder.State{Values: map[string][]byte{"z": []byte(long)}}))
		w.must(rec.Close(w.soon()))

		records := []history.Record{w.log("r").records[1].Record, w.log("r").records[2].Record}
		Equal(t, "the build", records[0].Build(), "v1")
		Equal(t, "the payload", string(records[0].Payload), long)
		Equal(t, "what is stored", string(records[0].Change("z").Before), `{"x":0,"y":0}`)
		Equal(t, "what a replay gets", string(records[0].WithSigns().Change("z").Before), `{"x":0,"y":-0.0}`)
		Equal(t, "the check's hash", records[1].Extra.State, Must(recorder.HashExactState(maps.All(map[string][]byte{"z": []byte(long)}))))
	})
}

func TestPositionsGivenAgain(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.write(rec, "r", 1, 10)
		w.write(rec, "r", 4, 12)
		w.must(w.write(rec, "r", 20, 21).Close())
		w.write(rec, "r", 20, 22)
		w.must(rec.Close(w.soon()))
		w.expect("r", "1-12 20-22 closed")

		other := event(7)
		other.Payload = []byte("0")
		wantRefusal := func(from, to int, e *recorder.Event, want error, left string) {
			rec = w.startFor(pump.Complete, recorder.Options{})
			log := w.write(rec, "r", from, to)
			w.must(errors.Join(log.Append(e), log.Append(event(24))))
			var failure *recorder.Error
			if err := rec.Close(w.soon()); !errors.Is(err, want) || !errors.As(err, &failure) || failure.Pos != e.Pos {
				w.Errorf("got %v, want %v at %d", err, want, e.Pos)
			}
			w.expect("r", left)
		}
		wantRefusal(5, 6, other, recorder.ErrConflict, "1-12 20-22 closed")
		wantRefusal(23, 23, event(15), recorder.ErrInGap, "1-12 20-23 silent") // a run can't go back to fill one
	})
}

func TestAFailedLogIsNotVouchedFor(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		other := event(2)
		other.Payload = []byte("0")
		log := w.write(rec, "r", 1, 3)
		w.write(rec, "fine", 1, 3)
		w.must(log.Append(other))
		time.Sleep(time.Minute)
		w.expect("r", "1-3 silent")
		w.expect("fine", "1-3 live")
		if err := log.Append(event(4)); !errors.Is(err, recorder.ErrConflict) {
			w.Errorf("got %v", err)
		}
	})
}

func TestBadRecordsBecomeGaps(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		for n := 1; n <= 7; n++ {
			e := counted(n)
			switch n {
			case 2, 7:
				e.Payload = []byte("{")
			case 4:
				e.ID.Seq = 0
			}
			if err := log.Append(e); errors.Is(err, recorder.ErrInvalid) != (n == 4) {
				w.Errorf("event %d gave %v", n, err)
			}
		}
		if err := rec.Close(w.soon()); !errors.Is(err, recorder.ErrInvalid) || rec.Stats().Lost != 3 {
			w.Errorf("got %v, and %d lost", err, rec.Stats().Lost)
		}
		w.expect("r", "1-1 3-3 5-6 end 7 closed")
	})
}

func TestALogWithTooManyOriginsRefusesEvents(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log, fit := w.open(rec, "r"), history.MaxOriginBytes/history.MaxNameBytes+1
		for n := 1; n <= fit+2; n++ {
			e := counted(n)
			e.ID = history.ID{Origin: fmt.Sprintf("%0*d", history.MaxNameBytes, n), Seq: 1}
			w.must(log.Append(e))
		}
		if err := rec.Close(w.soon()); !errors.Is(err, recorder.ErrInvalid) {
			w.Errorf("got %v", err)
		}
		w.expect("r", fmt.Sprintf("1-%d end %d closed", fit, fit+2))
	})
}

func TestAKilledRecorderLosesNothing(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.write(rec, "open", 1, 100)
		w.must(rec.Flush(w.soon()))
		w.set(down, w.Map().Nodes...)
		w.write(rec, "open", 101, 5000)
		w.must(w.write(rec, "never opened", 1, 10).Close())
		time.Sleep(time.Minute)
		w.expect("open", "1-100 silent")
		crash(rec)

		w.set(healthy, w.Map().Nodes...)
		rec = w.start(recorder.Options{})
		w.must(rec.Flush(w.soon()))
		time.Sleep(time.Second)
		w.expect("open", "1-5000 live") // for as long as this server could go on with it
		w.must(rec.Close(w.soon()))
		w.expect("open", "1-5000 closed")
		w.expect("never opened", "1-10 closed")
	})
}

// frozen keeps a recorder from the cluster until it thaws.
type frozen struct {
	*model
	thaw chan struct{}
}

func (f frozen) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	select {
	case <-f.thaw:
		return f.model.Call(ctx, node, method, body)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestARecorderFrozenInRecoveryHoldsUpNobody(t *testing.T) {
	// It thaws before, at each step of, and long after the other's recovery.
	thaws := []time.Duration{time.Minute}
	for ms := 995; ms < 1015; ms++ {
		thaws = append(thaws, time.Duration(ms)*time.Millisecond)
	}
	for _, after := range thaws {
		inWorld(t, 3, func(w *world) {
			rec := w.start(recorder.Options{})
			w.write(rec, "opened", 1, 3)
			w.must(rec.Flush(w.soon()))
			w.set(down, w.Map().Nodes...)
			w.write(rec, "opened", 4, 5)
			w.write(rec, "theirs", 1, 5)
			w.must(errors.Join(w.open(rec, "counted").Append(counted(1)), w.open(rec, "counted").Close()))
			crash(rec)
			w.set(healthy, w.Map().Nodes...)

			thaw := make(chan struct{})
			adopter, err := hook.Open(frozen{w.model, thaw}, recorder.Options{Spool: w.spool})
			w.must(err)
			defer crash(adopter)
			synctest.Wait()
			time.AfterFunc(after, func() { close(thaw) })

			rec, began := w.start(recorder.Options{}), time.Now()
			w.write(rec, "opened", 6, 8)
			w.must(w.open(rec, "counted").Append(counted(2)))
			if w.must(rec.Flush(w.soon())); time.Since(began) > 2*time.Second {
				w.Errorf("saving took %v", time.Since(began))
			}
			<-thaw
			w.must(adopter.Close(w.soon()))
			w.write(rec, "opened", 9, 9)
			w.must(rec.Close(w.soon()))
			w.expect("opened", "1-9 closed")
			w.expect("counted", "1-2 closed")
			w.expect("theirs", "1-5 closed")
			if left, _ := os.ReadDir(w.spool); len(left) > 0 {
				w.Errorf("the spool folder still holds %v", left)
			}
		})
	}
}

func TestABorrowerThatDiesLosesNothing(t *testing.T) {
	for ms := range time.Duration(12) {
		inWorld(t, 3, func(w *world) {
			w.set(down, w.Map().Nodes...)
			rec := w.start(recorder.Options{})
			w.write(rec, "r", 1, 5)
			crash(rec)
			w.set(healthy, w.Map().Nodes...)
			thaw := make(chan struct{})
			lender, err := hook.Open(frozen{w.model, thaw}, recorder.Options{Spool: w.spool})
			w.must(err)
			synctest.Wait()

			borrower := w.start(recorder.Options{})
			w.write(borrower, "r", 6, 8)
			time.Sleep(time.Second + ms*time.Millisecond)
			crash(borrower)
			close(thaw)
			w.must(lender.Close(w.soon()))
			rec = w.start(recorder.Options{})
			w.write(rec, "r", 9, 9)
			w.must(rec.Close(w.soon()))
			w.expect("r", "1-9 closed")
		})
	}
}

func TestAFlawedRecordDoesNotEndARecoveredLog(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, flawed := w.start(recorder.Options{}), event(2)
		flawed.Payload = []byte("{")
		w.write(rec, "r", 1, 1)
		w.must(rec.Flush(w.soon()))
		w.set(down, w.Map().Nodes[1:]...)
		w.must(w.open(rec, "r").Append(flawed))
		w.write(rec, "r", 3, 3)
		time.Sleep(time.Second) // one node has position 3
		w.write(rec, "r", 4, 5)
		crash(rec)
		w.set(healthy, w.Map().Nodes...)
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		w.expect("r", "1-1 3-5 closed")
	})
}

func TestADeadRunNeverHoldsUpItsSuccessor(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.write(rec, "opened", 1, 3)
		w.must(rec.Flush(w.soon()))
		w.set(down, w.Map().Nodes...)
		w.write(rec, "opened", 4, 5)
		w.write(rec, "unopened", 1, 5)
		crash(rec)

		w.set(healthy, w.Map().Nodes...)
		elsewhere := w.start(recorder.Options{Spool: w.TempDir()})
		w.write(elsewhere, "opened", 4, 8)
		w.write(elsewhere, "unopened", 1, 8)
		time.Sleep(time.Second)
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		for _, room := range []string{"opened", "unopened"} {
			w.write(elsewhere, room, 9, 9)
			w.must(elsewhere.Flush(w.soon()))
			w.expect(room, "1-9 live")
		}
	})
}

func TestAWholeSpoolShowsWhereItsRunEnds(t *testing.T) {
	queues := func(context.Context) error { return nil }
	for name, c := range map[string]struct {
		options recorder.Options
		end     func(*recorder.Recorder)
		want    string
	}{
		"killed":                     {recorder.Options{}, crash, "1-5 closed"},
		"stopped for missing events": {recorder.Options{}, func(rec *recorder.Recorder) { Check(Must(rec.Log("r", "a")).Stop()); crash(rec) }, "1-5 silent"},
		"killed behind a queue":      {recorder.Options{CatchUp: queues}, crash, "1-5 silent"},
	} {
		for _, give := range []func(int) *recorder.Event{event, counted} {
			for _, saved := range []int{0, 3, 5} {
				t.Run(name, func(t *testing.T) {
					inWorld(t, 3, func(w *world) {
						rec := w.start(c.options)
						for n := 1; n <= 5; n++ {
							if w.must(w.open(rec, "r").Append(give(n))); n == saved {
								w.must(rec.Flush(w.soon()))
							}
						}
						c.end(rec)
						w.must(w.start(recorder.Options{}).Close(w.soon()))
						time.Sleep(time.Minute)
						w.expect("r", c.want)
					})
				})
			}
		}
	}
}

func TestOnlyEndClosesALogThatAnEarlierRunLeftOpen(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		w.must(errors.Join(w.write(rec, "r", 1, 3).Stop(), w.open(rec, "r").Close(), rec.Flush(w.soon())))
		w.expect("r", "1-3 silent")
		w.must(errors.Join(w.open(rec, "r").End(), rec.Flush(w.soon())))
		w.expect("r", "1-3 closed")
	})
}

func TestACountedRunLeavesAGapAfterOneThatDidNotClose(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		run := func(restore bool, end func(*recorder.Recorder, context.Context) error, want string) {
			w.Helper()
			rec := w.start(recorder.Options{})
			log := w.open(rec, "r")
			if restore {
				w.must(log.Restore(&recorder.State{}))
			}
			w.must(errors.Join(log.Append(counted(1)), log.Append(counted(2)), end(rec, w.soon())))
			time.Sleep(time.Minute)
			w.expect("r", want)
		}
		run(false, (*recorder.Recorder).Close, "1-2 closed")
		run(false, (*recorder.Recorder).Stop, "1-4 silent")
		run(true, (*recorder.Recorder).Stop, "1-4 6-8 silent")
		run(false, (*recorder.Recorder).Close, "1-4 6-8 10-11 closed")
	})
}

func TestAFullSpoolIsAGapEvenAtTheTail(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{SpoolBytes: 64 << 10})
		log, kept := w.open(rec, "hot"), 0
		for n := 1; n <= 5000; n++ {
			if err := log.Append(event(n)); err == nil {
				kept++
			} else if !errors.Is(err, recorder.ErrSpoolFull) {
				w.Fatal(err)
			}
		}
		w.write(rec, "quiet", 1, 20) // the hot log has left room
		crash(rec)
		w.set(healthy, w.Map().Nodes...)
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		w.expect("hot", fmt.Sprintf("1-%d end 5000 closed", kept))
		w.expect("quiet", "1-20 closed")
	})
}

func TestAClosedLogThatAPowerCutShortensIsNotComplete(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{})
		log := w.write(rec, "r", 1, 100)
		last := event(101)
		last.Payload = []byte(`"never written out"`)
		w.must(errors.Join(log.Append(last), log.Close()))
		crash(rec)

		files, err := filepath.Glob(filepath.Join(w.spool, "*.spool"))
		w.must(err)
		content, err := os.ReadFile(files[0])
		w.must(err)
		clear(content[bytes.Index(content, last.Payload):][:len(last.Payload)])
		w.must(os.WriteFile(files[0], content, 0o600))

		w.set(healthy, w.Map().Nodes...)
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		w.expect("r", "1-100 end 101 closed")
	})
}

func TestWaitingForRoomLosesNothing(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{SpoolBytes: 512 << 10, WaitWhenFull: true})
		large := event(30001)
		large.Payload = []byte(`"` + strings.Repeat("x", 1<<20) + `"`)
		w.must(errors.Join(w.write(rec, "r", 1, 30000).Append(large), rec.Close(w.soon())))
		w.expect("r", "1-30001 closed")
	})
}

func TestOneFaultyNodeCostsNoWaitAndTwoSpillOver(t *testing.T) {
	for _, f := range []fault{down, paused} {
		inWorld(t, 6, func(w *world) {
			rec := w.start(recorder.Options{})
			homes := w.Map().Homes(cluster.PartitionOf("r"))
			for faulty, limit := range []time.Duration{time.Second, 2 * time.Millisecond, 70 * time.Millisecond} {
				w.set(f, homes[:faulty]...)
				start := time.Now()
				w.write(rec, "r", faulty+1, faulty+1)
				if w.must(rec.Flush(w.soon())); time.Since(start) > limit {
					w.Errorf("with %d faulty homes, saving took %v", faulty, time.Since(start))
				}
			}
		})
	}
}

// laborious takes its time over each Open, as nodes do that have many at once.
type laborious struct {
	*model
	opens *atomic.Int64
}

func (l laborious) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Open.Method {
		l.opens.Add(1)
		time.Sleep(2 * time.Second)
	}
	return l.model.Call(ctx, node, method, body)
}

func TestManyOpensAtOnceAreNotAskedOfEveryNode(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		to, logs := laborious{w.model, new(atomic.Int64)}, 3*protocol.MaxBatch
		release := make(chan struct{})
		// The pump is held in a callback, so that its next round has all the logs.
		rec, err := hook.Open(to, recorder.Options{Spool: w.spool, OnSaved: func(*recorder.Log, history.Pos) { <-release }})
		w.must(err)
		w.write(rec, "first", 1, 1)
		time.Sleep(10 * time.Second)
		to.opens.Store(0)
		for i := range logs {
			w.open(rec, fmt.Sprint(i))
		}
		close(release)
		const logsPerCall = 256
		if w.must(rec.Close(w.soon())); to.opens.Load() != int64(logs/logsPerCall) {
			w.Errorf("%d calls for %d batches", to.opens.Load(), logs/logsPerCall)
		}
	})
}

var schedules = flag.Uint64("schedules", 40, "how many seeds TestRandomFaults tries")

// TestRandomFaults kills recorders, breaks nodes and changes the map, and then
// wants every event that any recorder accepted.
func TestRandomFaults(t *testing.T) {
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inWorld(t, 5, func(w *world) {
				random, rec := rand.New(rand.NewPCG(seed, 0)), w.start(recorder.Options{})
				written := map[string]int{}
				for range 150 {
					switch nodes := w.Map().Nodes; random.IntN(12) {
					case 0:
						crash(rec)
						rec = w.start(recorder.Options{})
					case 1, 2, 3:
						w.set(fault(random.IntN(4)%3), nodes[random.IntN(len(nodes))])
					case 4:
						w.setNodes(1+random.IntN(2), 4+random.IntN(3))
					default:
						room := fmt.Sprint("r", random.IntN(5))
						from, to := max(1, written[room]+1-random.IntN(3)), written[room]+1+random.IntN(1<<random.IntN(12))
						w.write(rec, room, from, to)
						written[room] = to
					}
					time.Sleep(time.Duration(random.IntN(1<<random.IntN(18))) * time.Microsecond)
				}
				w.set(healthy, w.Map().Nodes...)
				for room := range written {
					w.open(rec, room)
				}
				w.must(rec.Close(w.soon()))
				for room, last := range written {
					w.expect(room, fmt.Sprintf("1-%d closed", last))
				}
			})
		})
	}
}

func TestAppendDoesNotAllocate(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		log, e := w.open(w.start(recorder.Options{}), "r"), counted(1)
		e.Build = "v2"
		synctest.Wait()
		if allocations := testing.AllocsPerRun(10000, func() { _ = log.Append(e) }); allocations > 0 {
			w.Errorf("%v allocations", allocations)
		}
	})
}

// TestASpoolOfVersion1 pins the format: testdata/v1.spool must never be written again.
func TestASpoolOfVersion1(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		pinned, err := os.ReadFile("testdata/v1.spool")
		w.must(errors.Join(err, os.WriteFile(w.spool+"/v1.spool", pinned, 0o600)))
		w.must(w.start(recorder.Options{}).Close(w.soon()))
		w.expect("given", "1-10 20-21 closed")
		w.expect("counted", "1-2 end 3 silent") // that release spooled a kill and a missed event alike
		got := string(lines.Append(nil, "given", "a", &w.log("given").records[21].Record, nil))
		want := `{"room":"given","replica":"a","pos":21,"id":"a:21","parents":[],"payload":{"key":"k","n":1,"op":"add"},"before":{"k":20},"after":{"k":21}}` + "\n"
		if members := w.log("counted").members; got != want || !slices.Equal(members, []string{"a", "b"}) {
			w.Errorf("got %s and the members %q", got, members)
		}
	})
}

func TestAQuietLogHasACheckpointInEachLap(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.m.Retention = time.Hour // so a lap is 30 seconds
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		for n := 1; n <= 31; n++ {
			w.must(log.Append(event(n)))
			w.must(rec.Flush(w.soon()))
			time.Sleep(10 * time.Second)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if got := w.logs[protocol.LogID{Room: "r", Replica: "a"}].checkpoints; got != 10 {
			w.Errorf("five minutes have %d checkpoints, want 10", got)
		}
	})
}
