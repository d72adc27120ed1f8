package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// stateAfter is what so many of the counted events leave.
func stateAfter(events uint64) *recorder.State {
	return &recorder.State{Values: map[string][]byte{"k": fmt.Append(nil, events)}}
}

// reporter watches a log that has a record, and returns its Report for the test to call.
func (w *world) reporter(log *recorder.Log) recorder.Report {
	asked := make(chan recorder.Report)
	w.must(log.Watch(24*time.Hour, func(_ context.Context, report recorder.Report) { asked <- report }))
	return <-asked
}

func TestAWatchedLogIsCheckedAtItsOpeningAndThenAtIntervals(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var asked atomic.Int64
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		w.must(log.Watch(time.Minute, func(_ context.Context, report recorder.Report) {
			asked.Add(1)
			state := stateAfter(1)
			state.Cut = map[string]uint64{"a": 1}
			Check(report(1, state))
		}))
		for _, step := range []struct {
			what  string
			do    func()
			asked int64
		}{
			{"while it has no record", func() { time.Sleep(2 * time.Minute) }, 0},
			{"at its first", func() { w.must(log.Append(counted(1))) }, 1},
			{"soon after", func() { time.Sleep(40 * time.Second) }, 1},
			{"after the interval", func() { time.Sleep(20 * time.Second) }, 2},
			{"once it is closed", func() { w.must(log.Close()); time.Sleep(2 * time.Minute) }, 2},
		} {
			step.do()
			synctest.Wait()
			Equal(w.T, "asked "+step.what, asked.Load(), step.asked)
		}
		w.expect("r", "1-3 closed")
		Equal(w.T, "the check", w.line("r", "a", 2), `2,"check":{"cut":{"a":1},"state":{"k":1}}}`)
	})
}

// This host neither appends nor reports under its lock, so its states come both too early and too late.
func TestACheckNeverLiesAtAnotherStatesPosition(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		const events = 3000
		var applied, accepted atomic.Uint64
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		apply := func() { w.must(log.Append(counted(int(applied.Add(1))))) }
		apply()
		report := w.reporter(log)
		for _, steps := range []uint64{0, 2} {
			Equal(w.T, "it is out of step", errors.Is(report(steps, stateAfter(steps)), recorder.ErrOutOfStep), true)
		}
		var reporting sync.WaitGroup
		for applied.Load() < events {
			apply()
			reporting.Go(func() {
				if steps := applied.Load(); report(steps, stateAfter(steps)) == nil {
					accepted.Add(1)
				}
			})
		}
		reporting.Wait()
		w.must(rec.Close(w.soon()))

		last := history.Pos(events + accepted.Load())
		w.expect("r", fmt.Sprintf("1-%d closed", last))
		Equal(w.T, "some were accepted", last > events, true)
		before := 0
		for pos := history.Pos(1); pos <= last; pos++ {
			if line := w.line("r", "a", pos); strings.Contains(line, `"check"`) {
				Equal(w.T, "a check", line, fmt.Sprintf(`%d,"check":{"state":{"k":%d}}}`, pos, before))
			} else {
				before++
			}
		}
	})
}

func TestStepsCountAllThatChangesTheState(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		log := w.open(w.start(recorder.Options{}), "r")
		w.must(errors.Join(log.Restore(stateAfter(0)), log.Append(counted(1)), log.Skip(0), log.Check(stateAfter(2))))
		for _, err := range []error{log.Append(bare("", 0)), log.Restore(&recorder.State{Provenance: "damaged"})} {
			Equal(w.T, "it is invalid", errors.Is(err, recorder.ErrInvalid), true)
		}
		w.must(w.reporter(log)(5, stateAfter(3)))
	})
}

func TestAReportThatIsRefusedLeavesItsLogAsItWas(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{SpoolBytes: 1 << 20, WaitWhenFull: true})
		refused := func(log *recorder.Log, s *recorder.State, want error) {
			w.Helper()
			if err := w.reporter(log)(1, s); !errors.Is(err, want) {
				w.Errorf("%s: got %v, want %v", log.Room(), err, want)
			}
		}
		begun := func(room string) *recorder.Log {
			w.must(w.open(rec, room).Append(counted(1)))
			return w.open(rec, room)
		}
		refused(begun("full"), &recorder.State{Values: map[string][]byte{"k": []byte(strings.Repeat("1", 2<<20))}}, recorder.ErrSpoolFull)
		refused(begun("invalid"), &recorder.State{OwnHash: "\xff"}, recorder.ErrInvalid)

		numbered, asked := w.open(rec, "numbered"), make(chan error)
		w.must(numbered.Watch(time.Hour, func(_ context.Context, report recorder.Report) { asked <- report(1, stateAfter(1)) }))
		w.must(numbered.Append(event(1)))
		Equal(w.T, "a log with given positions refuses", <-asked != nil, true)

		w.must(rec.Close(w.soon()))
		for _, room := range []string{"full", "invalid", "numbered"} {
			w.expect(room, "1-1 closed")
		}
		Equal(w.T, "lost", rec.Stats().Lost, uint64(0))
	})
}

func TestAReportEndsNoDoubt(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.set(down, w.Map().Nodes...)
		log := w.open(w.start(recorder.Options{}), "r")
		w.must(log.Append(counted(1)))
		log.Doubt()
		Equal(w.T, "it is out of step", errors.Is(w.reporter(log)(1, stateAfter(1)), recorder.ErrOutOfStep), true)
	})
}

func TestAFunctionThatHangsOrPanicsHarmsNeitherTheHostNorOtherLogs(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var warnings, hanging, exits atomic.Int64
		rec := w.start(recorder.Options{OnWarning: func(error) { warnings.Add(1) }})
		watch := func(room string, ask func(context.Context, recorder.Report)) {
			log := w.open(rec, room)
			w.must(errors.Join(log.Append(counted(1)), log.Watch(time.Minute, ask)))
			synctest.Wait()
		}
		never := make(chan struct{})
		defer close(never)
		for i := range 6 {
			watch(fmt.Sprint("hangs", i), func(context.Context, recorder.Report) { hanging.Add(1); <-never })
		}
		Equal(w.T, "asked at once", hanging.Load(), int64(2))
		watch("panics", func(_ context.Context, report recorder.Report) { _ = report(1, nil) })
		watch("exits", func(context.Context, recorder.Report) { exits.Add(1); runtime.Goexit() })
		watch("sound", func(_ context.Context, report recorder.Report) { Check(report(1, stateAfter(1))) })
		time.Sleep(70 * time.Second)

		w.must(errors.Join(w.open(rec, "hangs0").Append(counted(2)), rec.Close(w.soon())))
		Equal(w.T, "hangs, warnings and exits", []int64{hanging.Load(), warnings.Load(), exits.Load()}, []int64{6, 2, 2})
		w.expect("hangs0", "1-2 closed")
		w.expect("panics", "1-1 closed")
		w.expect("sound", "1-3 closed")
	})
}
