package recorder_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

func TestTextThatIsNotUTF8IsInvalid(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log, id := w.open(rec, "r"), event(1).ID
		_ = errors.Join(
			log.Append(bare("\x80", 1)), log.Append(bare("a", 1, history.ID{Origin: "\x80", Seq: 1})),
			log.Append(&recorder.Event{ID: id, OwnHash: "\x80"}), log.Append(&recorder.Event{ID: id, Whole: &recorder.Whole{After: "\x80"}}),
			log.Restore(&recorder.State{Cut: map[string]uint64{"\x80": 1}}), log.Append(counted(1)), rec.Close(w.soon()))
		w.expect("r", "6-6 closed")
	})
}

func TestTooManyMembersAreRefused(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		for _, members := range [][]string{slices.Repeat([]string{"a"}, 10_001), slices.Repeat([]string{strings.Repeat("a", 4096)}, 257)} {
			if _, err := rec.Log("r", "a", members...); err == nil {
				w.Errorf("%d members were taken", len(members))
			}
			w.open(rec, "r", members[1:]...)
		}
	})
}

func TestEachErrorIsReturnedOnce(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		for n := 1; n <= 2000; n++ {
			w.must(w.open(rec, "r").Append(&recorder.Event{ID: event(n).ID, Payload: []byte("{")}))
		}
		for pos := range history.Pos(2) {
			if failure, _ := errors.AsType[*recorder.Error](rec.Flush(w.soon())); failure == nil || failure.Pos != pos+1 {
				w.Fatalf("got %v, want an error at %d", failure, pos+1)
			}
		}
		rest := fmt.Sprint(rec.Close(w.soon()))
		Equal(w.T, "the rest is returned", strings.Contains(rest, "position 3:") && strings.Contains(rest, "976 more errors"), true)
	})
}

func TestGapsDoNotEachWaitForARound(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		log := w.open(w.start(recorder.Options{}), "r")
		for n := 1; n <= 801; n += 2 {
			w.must(log.Append(event(n)))
		}
		time.Sleep(2 * time.Second)
		Equal(w.T, "saved", log.Saved(), history.Pos(801))
	})
}

func TestLargeRecordsWaitInTheSpool(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		nodes := &slowNodes{m: newModel(3).Map(), delay: func(string) time.Duration { return time.Minute }}
		rec, logs := openLogs(t, nodes, 24)
		payload := []byte(`"` + strings.Repeat("x", 8<<20) + `"`)
		runtime.GC()
		before := liveHeap()
		for _, log := range logs {
			Check(log.Append(&recorder.Event{ID: event(1).ID, Payload: payload}))
		}
		time.Sleep(30 * time.Second)
		runtime.GC()
		if took := (liveHeap() - before) >> 20; took > 64 {
			t.Errorf("the recorder took %d MiB", took)
		}
		Check(rec.Close(t.Context()))
	})
}

// spoil changes a byte wherever the spool's file has some text.
func (w *world) spoil(text string) {
	path := Must(filepath.Glob(filepath.Join(w.spool, "*.spool")))[0]
	file, content := Must(os.OpenFile(path, os.O_RDWR, 0)), Must(os.ReadFile(path))
	for at := 0; bytes.Contains(content[at:], []byte(text)); at++ {
		at += bytes.Index(content[at:], []byte(text))
		Must(file.WriteAt([]byte("?"), int64(at)))
	}
	w.must(file.Close())
}

func padded(n, size int) *recorder.Event {
	e := counted(n)
	e.Payload = fmt.Appendf(nil, `"%s"`, strings.Repeat(fmt.Sprintf("<%d>", n), size/8))
	return e
}

func TestRecordsThatTheSpoolLosesAreCountedAndTold(t *testing.T) {
	for name, c := range map[string]struct {
		killed        bool
		count, spoilt int
		want          string
	}{
		"while it lives":        {false, 3000, 100, "1-99 101-3000 closed"},
		"after a kill":          {true, 200, 100, "1-99 101-200 closed"},
		"at a killed one's end": {true, 200, 200, "1-199 silent"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				var told error
				options := recorder.Options{OnError: func(err error) { told = err }}
				w.set(down, w.Map().Nodes...)
				rec := w.start(options)
				for n := 1; n <= c.count; n++ {
					w.must(w.open(rec, "r").Append(padded(n, 20_000)))
				}
				if time.Sleep(time.Second); c.killed {
					crash(rec)
				}
				w.spoil(fmt.Sprintf("<%d><%[1]d>", c.spoilt))
				if w.set(healthy, w.Map().Nodes...); c.killed {
					rec = w.start(options)
				}
				_ = rec.Close(w.soon())
				if w.expect("r", c.want); !errors.Is(told, recorder.ErrSpoolDamaged) || c.spoilt < c.count && rec.Stats().Lost != 1 {
					w.Errorf("told %v, and %d lost", told, rec.Stats().Lost)
				}
			})
		})
	}
}

func TestASnapshotOfAReopenedLogNeverHasAWrongCut(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{TrackCuts: true})
		reopen := func(room string, next *recorder.Event) (recorder.Provenance, error) {
			w.must(errors.Join(w.open(rec, room).Append(bare("kim", 1)), w.open(rec, room).Close(), w.open(rec, room).Append(next)))
			return w.open(rec, room).Snapshot(&recorder.State{})
		}
		if p, err := reopen("it shows", bare("kim", 2)); !hasNoCut("it shows", p) || !errors.Is(err, recorder.ErrNoCut) {
			w.Errorf("got %q, %v", p, err)
		}
		Must(reopen("only the nodes know", bare("lee", 1)))
		w.must(w.open(rec, "new").Append(bare("kim", 1)))
		Must(w.open(rec, "new").Snapshot(&recorder.State{}))
		Equal(w.T, "it is told", errors.Is(rec.Close(w.soon()), recorder.ErrNoCut), true)
		w.expect("only the nodes know", "1-2 end 3 closed")
		w.expect("new", "1-2 closed")
	})
}

// far takes its time over the packs for some nodes.
type far struct {
	*model
	nodes []cluster.Node
}

func (f far) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method == protocol.Append && slices.ContainsFunc(f.nodes, func(n cluster.Node) bool { return n.Name == node }) {
		time.Sleep(200 * time.Millisecond)
	}
	return f.model.Call(ctx, node, method, body)
}

func TestADrainingNodeGetsRecordsOnlyWhenHomesFail(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.m.Nodes[3].State = cluster.Draining
		rec := Must(hook.Open(far{w.model, w.m.Nodes[:2]}, recorder.Options{Spool: w.spool}))
		defer crash(rec)
		w.longestWait(rec, "room", 0)
		Equal(w.T, "strays", w.strays(), 0)
		w.set(down, w.Map().Nodes[:2]...)
		if longest := w.longestWait(rec, "room", 4); longest > time.Second {
			w.Errorf("a wait of %v", longest)
		}
	})
}

func TestWhatAPowerCutTookFromTheMiddleCanBeGivenAgain(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		give := func(rec *recorder.Recorder, from int) {
			for n := from; n <= 30; n++ {
				e := padded(n, 4000)
				e.Pos = history.Pos(n)
				w.must(w.open(rec, "r").Append(e))
			}
		}
		w.set(down, w.Map().Nodes...)
		rec := w.start(recorder.Options{})
		give(rec, 1)
		crash(rec)
		w.spoil("<10><10>")
		w.spoil("<20><20>")
		w.sendSpool()
		w.expect("r", "1-9 11-19 21-30 closed")
		rec = w.start(recorder.Options{})
		give(rec, 8)
		w.must(rec.Close(w.soon()))
		w.expect("r", "1-30 closed")
	})
}

func TestALargeRecordThatIsStuckHoldsUpNoOther(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		rec, large := w.start(recorder.Options{}), padded(1, 48<<20)
		stuck, fine := protocol.Candidates(w.Map(), cluster.PartitionOf("stuck")), ""
		for n := 0; fine == ""; n++ {
			if room := fmt.Sprint(n); !slices.ContainsFunc(stuck, func(node cluster.Node) bool { return w.Map().IsHome(cluster.PartitionOf(room), node.Name) }) {
				fine = room
			}
		}
		w.must(errors.Join(w.open(rec, "stuck").Append(counted(1)), w.open(rec, fine).Append(counted(1)), rec.Flush(w.soon())))
		w.set(paused, stuck...)
		w.must(w.open(rec, "stuck").Append(large))
		time.Sleep(time.Second)
		w.must(w.open(rec, fine).Append(padded(2, 4<<20)))
		time.Sleep(5 * time.Second)
		Equal(w.T, "saved", w.open(rec, fine).Saved(), history.Pos(2))
	})
}
