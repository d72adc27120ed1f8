package timeline

import (
	"context"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// askedFor counts the records and the checkpoints that reach a source.
type askedFor struct {
	*memory.Source
	records, checkpoints int
}

func (a *askedFor) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	for _, r := range ranges {
		a.records += int(r.To + 1 - r.From)
	}
	return a.Source.Read(ctx, room, ranges)
}

func (a *askedFor) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	a.checkpoints++
	return a.Source.Checkpoint(ctx, room, replica, pos)
}

func TestAQuestionReadsARecordOnceWhileItsLogsOnlyGrow(t *testing.T) {
	src, ctx := &askedFor{Source: &memory.Source{SpanSize: 10, Interval: 10}}, Remembering(t.Context(), "r")
	var seq uint64
	grow := func(replica string, events int) {
		for range events {
			seq++
			Check(src.Append("r", replica, history.Record{ID: history.ID{Origin: "o", Seq: seq}, Payload: []byte("1")}))
		}
	}
	readAll := func(change func(*source.Head)) [2]int {
		head := Must(src.Head(ctx, "r"))
		change(&head)
		src.records, src.checkpoints = 0, 0
		a := At(ctx, src, "r", head).Logs[0]
		for i, e := range Must(a.Range(1, a.End)) {
			Equal(t, "a position", e.Pos, history.Pos(i+1))
		}
		Equal(t, "a checkpoint", Must(a.Checkpoint(100)).Pos, history.Pos(100))
		return [2]int{src.records, min(src.checkpoints, 1)}
	}
	asItIs := func(*source.Head) {}
	grow("a", 100)
	Equal(t, "at first", readAll(asItIs), [2]int{100, 1})
	grow("b", 5)
	Equal(t, "beside a new log", readAll(asItIs), [2]int{0, 0})
	grow("a", 20)
	Equal(t, "once it has grown", readAll(asItIs)[0], 20)
	Equal(t, "once another log has moved", readAll(func(head *source.Head) { head.Logs[1].Epoch++ }), [2]int{120, 1})

	unplaced := &history.Extra{Taken: history.Counted{Replica: "b", Run: 7, Number: 9}}
	Check(src.Append("r", "a", history.Record{Kind: history.Restore, Extra: unplaced}))
	readAll(asItIs)
	Equal(t, "a restore whose source has yet to come is read again", readAll(asItIs)[0] > 0, true)
}
