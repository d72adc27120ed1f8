package truth_test

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/truth"
)

// examineLive has most of the replicas in use still running, and the others silent. The verdict on
// the running states is held to their real ones, and --live must give it if they have diverged.
func (t *trial) examineLive(ctx context.Context) *failure {
	if t.gaps {
		return noRoom
	}
	src := expect.Must(t.capture(ctx, truth.View{}, pick(t.plan, unswept, swept)))
	var view truth.View
	inUse, _ := t.judge.InUse()
	for _, replica := range slices.Compact(slices.Sorted(slices.Values(inUse))) {
		log := t.room.Log(replica)
		if len(log) == 0 || t.IntN(5) == 0 {
			src.SetTail(roomName, replica, source.Silent)
			continue
		}
		src.SetTail(roomName, replica, source.Live)
		view.States = append(view.States, history.Place{Replica: replica, Pos: log[len(log)-1].Pos})
	}
	if len(view.States) < 2 {
		return noRoom
	}
	got, err := verdict.BisectLive(ctx, src, query(t.room, truth.View{}))
	if err == nil && !got.Live.Compared {
		got, err = verdict.Bisect(ctx, src, query(t.room, view))
		if err == nil && got.HasDiverged() {
			return fail(t.room, view, "running states have diverged, and --live gives the room's verdict", "%s", answer(got))
		}
	}
	if err != nil {
		return fail(t.room, view, "an error", "%v", err)
	}
	return t.rejected(t.judge.Check(got, view), view, answer(got))
}
