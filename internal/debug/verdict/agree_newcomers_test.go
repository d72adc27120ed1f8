package verdict_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// loadOldRoom has replicas restore a state that is older than capture, and so has the empty cut.
func loadOldRoom(form string, actors ...*actor) {
	for _, a := range actors {
		a.secretly("k=7 n=7")
		a.log("restore", form)
	}
}

func TestALogWithNoRecordIsNotCompared(t *testing.T) {
	for _, tail := range []source.Tail{source.Live, source.Closed} {
		for _, c := range []struct {
			written      int
			blank        []string
			appliedByB   string
			want, listed string
		}{
			{2, []string{"c"}, "n+1", "agree", ""},
			{2, []string{"0", "1"}, "n+1", "agree", ""},
			{1, []string{"c", "d"}, "n+1", "disjoint", ""},
			{2, []string{"0"}, "n+5", "misapplied a:1 on b [n]", "misapplied a:1 on b [n]"},
		} {
			p, a, b := newPlay()
			loadOldRoom("state", a, b)
			b.botch(a.make("n+1"), c.appliedByB)
			beginCapture(p.actors[c.written:]...)
			src := p.capture()
			for _, replica := range c.blank {
				src.SetTail(room, replica, tail)
			}
			synctest.Test(t, func(t *testing.T) {
				r, swept := p.askEveryWay(t, src)
				Equal(t, fmt.Sprint(c), gist(r), c.want)
				Equal(t, "replicas that are said to lack events", len(r.Behind)+len(swept.Lagging), 0)
				listed := ""
				for _, split := range swept.Splits {
					listed += gist(&report.Report{Culprit: split})
				}
				Equal(t, "the listing", listed+swept.Unexplained, c.listed)
				said := strings.Contains(fmt.Sprint(r.Notes, r.Detail), fmt.Sprintf("replica %q has no record", c.blank[0]))
				Equal(t, "the blank log is named", said, r.Outcome != report.Split)
			})
		}
	}
}

func TestADriftAfterEqualHashesGetsOneAnswerWhateverTheirCut(t *testing.T) {
	for replicas, want := range map[int]string{2: "drift [k] between [1 2]", 3: "drift on b [k] between [1 2]"} {
		for _, older := range []uint64{0, 7} {
			p, a, b := newPlay()
			if replicas == 3 {
				p.cast("c")
			}
			for _, each := range p.actors {
				if older > 0 {
					each.cut["old"] = older
				}
			}
			loadOldRoom("hash", p.actors...)
			b.secretly("k+50")
			run(1, "k+1", a, p.actors[1:]...)
			report, swept := p.askEveryWay(t, p.capture())
			Equal(t, "the room", gist(report), want)
			Equal(t, "listed splits", len(swept.Splits), 1)
			Equal(t, "the listing", spell(swept.Splits[0]), want)
			p.want(t, "drift [k] between [1 2]", verdict.Query{States: []history.Place{a.end(), b.end()}})
		}
	}
}

func TestAReplicaThatHasOnlyLoadedTheSnapshotIsBehind(t *testing.T) {
	p, a, b := newPlay()
	loadOldRoom("state", a, b)
	a.make("n+1")
	src := p.capture()
	src.SetMembers(room, "a", "b")
	report, swept := p.askEveryWay(t, src)
	Equal(t, "the room", answer(report), "agree; b lacks 1 from a:1")
	Equal(t, "listed splits", len(swept.Splits), 0)
	p.want(t, "agree", verdict.Query{States: []history.Place{a.end(), b.end()}})

	b.make("k+1") // as if they were wired to different rooms
	p.want(t, "disjoint")
}

func TestAQueryOfARunningRoomWaitsForANewcomer(t *testing.T) {
	const never = time.Hour
	for _, c := range []struct {
		name           string
		records        int // that b has saved when the query begins
		tail           source.Tail
		comesIn, waits time.Duration
		want           string
	}{
		{"a member's log", 0, source.Live, time.Second, time.Second, "agree"},
		{"a member that never records", 0, source.Live, never, scope.Grace, "gap"},
		{"a member of a room that has ended", 0, source.Closed, never, 0, "gap"},
		{"a first event in common", 2, source.Live, time.Second, time.Second, "agree"},
		{"replicas that never share an event", 2, source.Live, never, scope.Grace, "disjoint"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, a, b := newPlay()
			loadOldRoom("state", a, b)
			b.make("k+1")
			b.apply(a.make("n+1"))
			all := b.records
			b.records = all[:c.records]
			src := p.capture()
			src.SetMembers(room, "a", "b")
			src.SetTail(room, "a", c.tail)
			a.records, b.records = nil, all
			defer time.AfterFunc(c.comesIn, func() { p.captureMore(src, c.records) }).Stop()

			began := time.Now()
			Equal(t, c.name, gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), c.want)
			if waited := time.Since(began); waited < c.waits || waited > min(2*c.waits, scope.Grace) {
				t.Errorf("%s: the query waited %v on the test's clock, want %v", c.name, waited, c.waits)
			}
		})
	}
}

func TestALogWithNoRecordHidesNoSnapshotsSource(t *testing.T) {
	p, a, b := newPlay()
	run(2, "k+1", a, b)
	b.restores(b, "k=9", "state", false)
	run(2, "k+1", a, b)
	src := p.capture()
	src.SetTail(room, "c", source.Live)
	report, _ := p.askEveryWay(t, src)
	Equal(t, "the room", gist(report), "drift on b [k] between [2 3]")
}
