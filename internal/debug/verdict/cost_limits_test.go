package verdict_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
)

// No constant decides an answer, and no ordinary fault takes time by its square.

func TestASweeperKeepsItsFirstSkipsHoweverManyFollow(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	for i := range 12_001 {
		if d := a.make("k%d<%d", i/2%10, i+1); i%2 == 0 {
			b.apply(d)
		}
	}
	src := p.capture()
	sweep(t, visit.NewSweeper(src, src, p.reducer()))
	Equal(t, "the culprit", Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()})).Culprit.ID.String(), "a:2")
}

func TestAHashKeepsItsRankHoweverManyKeysDrifted(t *testing.T) {
	for _, keys := range []int{12, 13, 40} {
		p, a, b := newPlay()
		for i := range keys {
			run(1, fmt.Sprintf("k%02d=1", i), a, b)
			b.secretly(fmt.Sprintf("k%02d=7", i))
		}
		b.log("check", "hash")
		b.botch(a.make("n+1"), "n+5")
		for i := range keys {
			run(1, fmt.Sprintf("k%02d=2", i), a, b)
		}
		p.want(t, fmt.Sprintf("drift on b [k00 k01 k02] between [1 %d] healed; lasting misapplied a:1 on b [n]", keys+1))
	}
}

func TestTheLastOfManyOwnHashDriftsNamesItsReplica(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	c := p.cast("c")
	for n := 1; n <= 1804; n++ {
		run(1, "n+1", a, b, c)
		a.own("h%d", n)
		c.own("h%d", n)
		b.own("h%d%s", n, map[bool]string{true: "-off"}[n%3 == 0 || n > 1802])
	}
	p.want(t, "drift on b [] between [2 3] healed; lasting drift on b [] between [1802 1803]")
}

func TestCutsOfMoreEventsThanAWordCounts(t *testing.T) {
	p, a, b := newPlay()
	for _, replica := range p.actors {
		for i := range 4 {
			replica.cut[fmt.Sprint("o", i)] = history.MaxPos - 1
		}
		replica.log("restore", "state")
	}
	run(3, "n+1", a, b)
	b.botch(a.make("n+1"), "n+2")
	p.want(t, "misapplied a:1 on b [n]")
}

// Eight times the keys take about eight times the work, and by their square sixty-four.
func TestFaultsOnManyKeysTakeLinearTime(t *testing.T) {
	for name, fault := range map[string]func(b *actor, deeds []deed){
		"drift": func(b *actor, deeds []deed) {
			for _, d := range deeds {
				b.secretly(d.payload)
			}
			b.log("restore", "state")
		},
		"duplicate": func(b *actor, deeds []deed) { b.apply(deeds...) },
	} {
		t.Run(name, func(t *testing.T) {
			var work [2]time.Duration
			for i, keys := range []int{8_000, 64_000} {
				p, a, b := newPlay()
				var deeds []deed
				for key := range keys {
					deeds = append(deeds, a.make("k%d+1", key))
				}
				b.apply(deeds...)
				fault(b, deeds)
				src, began := p.capture(), cpuTime()
				report := Must(verdict.Bisect(context.Background(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
				if work[i] = cpuTime() - began; !strings.HasPrefix(gist(report), name) {
					t.Fatal(gist(report))
				}
			}
			if t.Log(work); work[1] > 30*work[0] {
				t.Errorf("the work rose from %v to %v", work[0], work[1])
			}
		})
	}
}

// cpuTime is this process's, which other work on the machine hardly moves.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// The larger room takes a second or two of work. It once took time by the cube of its events.
// The bounds on memory are about three times the need. The loose one on time is for work that allocates nothing.
func TestAReplicaThatKeepsLosingKeysIsNamed(t *testing.T) {
	for _, shape := range []struct{ events, keys, loseEvery, checkEvery, kilobytesEach int }{{600, 50, 1, 20, 200}, {8000, 50, 1, 20, 200}, {8000, 203, 10, 100, 12}} {
		p, a, b := newPlay()
		for n := range shape.events {
			key := fmt.Sprint("k", n%shape.keys)
			if run(1, fmt.Sprint(key, "=", n+1), a, b); n%shape.loseEvery == 0 {
				delete(b.state, key)
			}
			if (n+1)%shape.checkEvery == 0 {
				b.log("check", "hash")
			}
		}
		src, before, began := p.capture(), bytesAllocated(), cpuTime()
		report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
		if !strings.HasPrefix(gist(report), "drift on b") || int(report.Culprit.Between[1]) != shape.checkEvery+1 {
			t.Fatal(gist(report))
		} else if work := cpuTime() - began; !underRaceDetector && work > time.Duration(shape.events)*5*time.Millisecond {
			t.Fatalf("%+v took %v", shape, work)
		} else if each := (bytesAllocated() - before) / 1000 / shape.events; each > shape.kilobytesEach || int(report.Replayed) > 3*shape.events {
			t.Fatalf("%+v took %d kB for each event, and %d replays", shape, each, report.Replayed)
		}
	}
}

func bytesAllocated() int {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.TotalAlloc)
}

func TestEveryReplicaCountsHoweverManyThereAre(t *testing.T) {
	p, a, _ := newPlay()
	for i := range 10 {
		p.cast(fmt.Sprintf("c%d", i))
	}
	run(1, "n+1", a, p.actors[1:]...)
	last := p.actors[len(p.actors)-1]
	a.apply(deed{id: history.ID{Origin: "kim", Seq: 1}, payload: "n+1"})
	d := last.make("k=1")
	last.records[1]["time"] = "2030-01-01T00:00:00Z"
	for _, other := range p.actors[1 : len(p.actors)-1] {
		other.apply(d)
		other.records[1]["time"] = "2030-01-01T00:00:07Z"
	}
	report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	Equal(t, "the replicas that have the duplicate's event", len(report.Culprit.Positions), len(p.actors))
	Equal(t, "since when a is behind", report.Behind[0].Since.Format(time.TimeOnly), "00:00:00")
}

func TestASweptRoomIsNotReadAgainForASkippedFirstEvent(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	run(8, "n+1", a, b)
	a.make("cold=1")
	b.apply(a.make("n+1"))
	run(20_000, "n+1", a, b)
	p.spaceOut(2 * time.Second)
	src := p.capture()
	unswept := ask(t, src, verdict.Query{Reducer: p.reducer()})
	sweep(t, visit.NewSweeper(src, src, p.reducer()))
	swept := ask(t, src, verdict.Query{Reducer: p.reducer()})
	if Equal(t, "the answer", gist(swept), "skipped a:1 on b [cold]"); swept.BytesRead > unswept.BytesRead/2 {
		t.Errorf("it read %d bytes, and %d unswept", swept.BytesRead, unswept.BytesRead)
	}
}
