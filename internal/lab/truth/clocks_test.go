package truth_test

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// withSkewedClocks returns the same room with each replica's clock set wrong, and now and then stepped either way.
func (t *trial) withSkewedClocks() *trial {
	other := *t
	other.story = slices.Clone(t.story)
	anyStep := func() int64 { return int64(pick(t.plan, 0, 15*time.Second, -15*time.Second, time.Hour, -time.Hour)) }
	for i, part := range t.story {
		acts, skew, now := slices.Clone(part.Acts), anyStep(), int64(0)
		for j := range acts {
			if t.IntN(8) == 0 {
				skew += anyStep()
			}
			if now = cmp.Or(acts[j].Time, now); now != 0 {
				acts[j].Time = now + skew
			}
		}
		other.story[i].Acts = acts
	}
	other.room = sim.Enact(other.story, other.style)
	other.judge = truth.NewJudge(other.room)
	return &other
}

// askSkewed demands the same answer whatever the clocks say.
func (t *trial) askSkewed(ctx context.Context, view truth.View) *failure {
	var reports []*report.Report
	other := t.withSkewedClocks()
	for _, room := range []*trial{t, other} {
		seen := view
		seen.Expired = maps.Clone(view.Expired)
		reports = append(reports, expect.Must(verdict.Bisect(ctx, expect.Must(room.capture(ctx, seen, unswept)), query(room.room, seen))))
	}
	if answer(reports[0]) != answer(reports[1]) {
		return other.twoAnswers(view, unswept, reports[0], skewed, reports[1]).asked(skewed)
	}
	return nil
}

// unflushed is a source whose recorders hold some records back until they are asked for them.
type unflushed struct {
	*memory.Source
	flush func()
}

func (s unflushed) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	s.flush()
	return s.Source.FreshHead(ctx, room, replicas)
}

// examineInFlight asks about live logs with wrong clocks, of which only a part has been saved.
func (t *trial) examineInFlight(ctx context.Context) *failure {
	if t.gaps {
		return noRoom
	}
	t = t.withSkewedClocks()
	return worse(t.askBeforeAFlush(ctx), t.askBeforeTheRestHappens(ctx)).asked(inFlight)
}

// sendAPart returns a source with the start of each log, and what sends the rest.
func (t *trial) sendAPart() (*memory.Source, func()) {
	src, sent := &memory.Source{Interval: t.anyInterval()}, map[string]int{}
	for _, replica := range t.room.Replicas {
		log := t.room.Log(replica)
		sent[replica] = pick(t.plan, 1+t.IntN(len(log)), len(log))
		expect.Check(src.Append(roomName, replica, log[:sent[replica]]...))
		src.SetTail(roomName, replica, source.Live)
	}
	t.declare(src, t.room.Members)
	return src, sync.OnceFunc(func() {
		for replica, count := range sent {
			expect.Check(src.Append(roomName, replica, t.room.Log(replica)[count:]...))
		}
	})
}

// askBeforeAFlush demands the culprit that a question gets once all is saved, since all of it happened before the first.
func (t *trial) askBeforeAFlush(ctx context.Context) *failure {
	src, flush := t.sendAPart()
	expect.Check(sweep(ctx, t.newSweeper(src)))
	first := expect.Must(verdict.Bisect(ctx, unflushed{src, flush}, query(t.room, t.whole)))
	flush()
	second := expect.Must(verdict.Bisect(ctx, src, query(t.room, t.whole)))
	if first.Outcome != report.Refused && (first.Outcome != second.Outcome || !sameSplit(first.Culprit, second.Culprit)) {
		return t.twoAnswers(t.whole, swept, second, inFlight, first)
	}
	return nil
}

func sameSplit(x, y *report.Culprit) bool {
	if x == nil || y == nil {
		return x == y
	}
	return x.Kind == y.Kind && x.Replica == y.Replica && (x.ID == nil || *x.ID == *y.ID)
}

// askBeforeTheRestHappens demands that a room which agrees is not called split three seconds earlier, while some parents are late.
func (t *trial) askBeforeTheRestHappens(ctx context.Context) *failure {
	if !t.judge.Flawless() {
		return nil
	}
	src, sendRest := t.sendAPart()
	defer time.AfterFunc(3*time.Second, sendRest).Stop()
	if r := expect.Must(verdict.Bisect(ctx, src, query(t.room, t.whole))); r.Outcome == report.Split {
		return fail(t.room, t.whole, "a healthy room is split while parents are late", "%s", answer(r))
	}
	return nil
}
