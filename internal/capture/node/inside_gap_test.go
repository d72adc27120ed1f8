package node_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

func TestARunThatBeginsInsideAGapIsSaved(t *testing.T) {
	t.Run("between two runs", func(t *testing.T) {
		fillFromInside(t, func(r *rig) {
			r.record("r", 1, 40, "x")
			r.record("r", 129, 140, "y")
		})
	})
	t.Run("of a writer that has come back", func(t *testing.T) {
		fillFromInside(t, func(r *rig) {
			rec := r.recorder("first")
			give(rec, "r", 1, 40, "x")
			give(rec, "r", 129, 140, "y")
			Check(rec.Close(r.soon()))
		})
	})
}

func fillFromInside(t *testing.T, leaveGap func(*rig)) {
	withCluster(t, 3, func(r *rig) {
		leaveGap(r)
		r.record("r", 100, 110, "x")
		r.expect("r", "x1-40 gap41-99 x100-110 gap111-128 y129-140 closed")
		r.record("r", 42, 105, "x")
		r.record("r", 120, 128, "x")
		r.expect("r", "x1-40 gap41-41 x42-110 gap111-119 x120-128 y129-140 closed")
		r.record("r", 41, 119, "x")
		r.expect("r", "x1-128 y129-140 closed")

		r.record("in order", 1, 128, "x")
		r.record("in order", 129, 140, "y")
		for _, pos := range []history.Pos{41, 50, 105, 119, 128, 140} {
			Equal(t, fmt.Sprint("the state hash at ", pos), r.stateHashAt("r", pos), r.stateHashAt("in order", pos))
		}

		r.record("late start", 20, 30, "y")
		r.record("late start", 5, 19, "x")
		r.expect("late start", "gap1-4 x5-19 y20-30 closed")
	})
}

// stateHashAt goes on from the last checkpoint that a reader is given.
func (r *rig) stateHashAt(room string, pos history.Pos) history.Checkpoint {
	Must(r.reader.Head(r.soon(), room))
	progress := Must(history.Resume(new(history.Origins), Must(r.reader.Checkpoint(r.soon(), room, "a", pos))))
	for progress.Pos < pos {
		next := progress.Pos + 1
		spans := Must(r.reader.Read(r.soon(), room, []source.Range{{Replica: "a", From: next, To: next}}))
		span := spans[slices.IndexFunc(spans, func(s history.Span) bool { return s.First() <= next && next <= s.Last() })]
		Must(progress.Advance(&span.Records[next-span.First()]))
	}
	return progress.Checkpoint(history.ChainHash{})
}
