package verdict_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// restless is a room whose logs are of another epoch at each fresh head.
type restless struct {
	*world
	heads uint64
}

func (s *restless) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head, err := s.world.FreshHead(ctx, room, replicas)
	s.heads++
	for i := range head.Logs {
		head.Logs[i].Epoch += s.heads
	}
	return head, err
}

func TestALogThatKeepsChangingWhileAParentIsAwaitedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
		w.SetTail(room, "b", source.Live)
		Equal(t, "the answer", gist(ask(t, &restless{world: w}, verdict.Query{})), "unavailable")
	})
}

func TestAClockThatStepsForwardLeavesAParentItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, a, b := newPlay()
		openEmpty(a, b)
		parent := a.make("k+1")
		run(2, "n+1", a, b)
		for i, ahead := range []time.Duration{0, 0, 15 * time.Second} {
			b.records[i]["time"] = time.Now().Add(ahead)
		}
		src := p.capture()
		src.SetTail(room, "b", source.Live)
		time.AfterFunc(3*time.Second, func() {
			b.apply(parent)
			p.actors = []*actor{b}
			p.captureMore(src, 3)
			src.SetTail(room, "b", source.Live)
		})
		Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	})
}

func TestAnExportKeepsThatAQuietLogsHoleHadLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, a, b := newPlay()
		openEmpty(a, b)
		a.make("k+1")
		run(2, "n+1", a, b)
		src := p.capture()
		src.SetTail(room, "b", source.Live)
		file := p.exported(t, src)
		for _, src := range []source.Source{src, file, p.exported(t, file)} {
			Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))), "skipped a:1 on b [k]")
		}
	})
}

func TestAClockThatStepsTwiceLeavesAParentItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, a, b := newPlay()
		openEmpty(a, b)
		parent := a.make("k+1")
		run(3, "n+1", a, b)
		for i, ahead := range []time.Duration{0, 0, 15 * time.Second, 30 * time.Second} {
			b.records[i]["time"] = time.Now().Add(ahead)
		}
		src := p.capture()
		src.SetTail(room, "b", source.Live)
		time.AfterFunc(3*time.Second, func() {
			b.apply(parent)
			p.actors = []*actor{b}
			p.captureMore(src, 4)
			src.SetTail(room, "b", source.Live)
		})
		Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
	})
}
