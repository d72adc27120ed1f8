package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// counterAt is the state after so many events, each of which should add one.
func counterAt(events, count int) *recorder.State {
	return &recorder.State{Cut: map[string]uint64{"u": uint64(events)}, Values: map[string][]byte{"k": fmt.Appendf(nil, `{"count":%d}`, count)}}
}

// addOne records the nth of those events, and the count that it left.
func addOne(log *recorder.Log, n, after int) { addOneAt(log, 0, n, after) }

// addOneAt is addOne at a position, or at an automatic one for zero.
func addOneAt(log *recorder.Log, pos history.Pos, n, after int) {
	change := history.Change{Key: "k", After: counterAt(n, after).Values["k"]}
	if n > 1 {
		change.Before = counterAt(n-1, n-1).Values["k"]
	}
	Check(log.Append(&recorder.Event{Pos: pos, ID: history.ID{Origin: "u", Seq: uint64(n)}, Payload: []byte(`{"op":"add","key":"k","n":1}`), Changes: []history.Change{change}}))
}

func (r *rig) answer(src source.Source) string {
	report := Must(verdict.Bisect(r.soon(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
	if report.Culprit != nil {
		return fmt.Sprint(report.Culprit.Kind, " on ", report.Culprit.Replica)
	}
	return string(report.Outcome) + " " + string(report.Reason)
}

// moveBothTwice has a misapply an event on the middle server, which is cut off from before its opening.
func (r *rig) moveBothTwice() (middle *recorder.Recorder) {
	first, middle, last := r.recorder("first"), r.recorder("middle"), r.recorder("last")
	counts := map[string]int{"a": 9, "b": 2}
	for replica := range counts {
		addOne(Must(first.Log("r", replica)), 1, 1)
	}
	Check(first.Close(r.soon()))
	r.cut("middle", "*")
	time.Sleep(time.Second)
	for replica, count := range counts {
		log := Must(middle.Log("r", replica))
		Check(log.Restore(counterAt(1, 1)))
		addOne(log, 2, count)
		Check(log.Close())
	}
	time.Sleep(time.Second)
	for replica, count := range counts {
		Check(Must(last.Log("r", replica)).Restore(counterAt(2, count)))
	}
	Check(last.Close(r.soon()))
	return middle
}

func TestRunsThatNoNodeKnowsMakeNoUnequalStart(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		middle := r.moveBothTwice()
		Equal(r.T, "without the middle runs", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(middle)
		Equal(r.T, "with them", r.answer(r.reader), "misapplied on a")
	})
}

// staleOnce gives an old head the first time, as if the log had changed just after that call.
type staleOnce struct {
	source.Source
	old *source.Head
}

func (s *staleOnce) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	if s.old != nil {
		head, s.old = *s.old, nil
	}
	return head, err
}

func TestALateRunDuringAReadBreaksNoChain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		middle := r.moveBothTwice()
		old := Must(r.reader.Head(r.soon(), "r"))
		r.heal()
		r.flush(middle)
		Equal(r.T, "the verdict", r.answer(&staleOnce{r.reader, &old}), "misapplied on a")
		records, flaws, err := audit.Records(r.soon(), &staleOnce{r.reader, &old}, "r")
		Equal(r.T, "the audit", fmt.Sprint(records, flaws, err), "8 [] <nil>")
	})
}
