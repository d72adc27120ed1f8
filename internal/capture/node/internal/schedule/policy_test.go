package schedule

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// bench runs a policy on a clock of its own.
type bench struct {
	policy
	now     time.Time
	load    Load
	running []*step
}

func newBench(cores int) *bench { return &bench{policy: policy{cores: cores}, now: time.Unix(1e9, 0)} }

func (b *bench) ask(w work, steps int) {
	for range steps {
		b.join(&step{work: w})
	}
}

func reading(c Class) work { return work{class: c, size: place} }

// admit begins all that may go, and returns how many that was.
func (b *bench) admit() (begun int) {
	for s := b.next(b.load, b.now); s != nil; s = b.next(b.load, b.now) {
		b.running, begun = append(b.running, s), begun+1
	}
	return begun
}

// shares has some classes want all that they can get for a minute, in steps of one length. It returns each one's share of the cores.
func (b *bench) shares(length time.Duration, greedy ...Class) map[Class]float64 {
	for _, c := range greedy {
		b.ask(reading(c), 100)
	}
	for end := b.now.Add(time.Minute); b.now.Before(end); b.now = b.now.Add(ms) {
		b.running = slices.DeleteFunc(b.running, func(s *step) bool {
			isOver := b.now.Sub(s.began) >= length
			if isOver {
				b.leave(s, b.now)
				b.ask(s.work, 1)
			}
			return isOver
		})
		b.admit()
	}
	shares := map[Class]float64{}
	for _, c := range greedy {
		shares[c] = b.accounts[c].used.Minutes() / float64(b.cores)
	}
	return shares
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/10 {
		t.Errorf("%s: got %.3f of the cores, want %.3f", what, got, want)
	}
}

func TestAnOverloadLeavesEachClassItsFloor(t *testing.T) {
	for _, cores := range []int{1, 4, 32} {
		for _, length := range []time.Duration{ms, 10 * ms} {
			b := newBench(cores)
			b.load = Load{Queue: time.Minute, PackTime: time.Minute}
			for c, share := range b.shares(length, Glance, Page, CatchUp, Mend, Poll, Sweep, Scan, Bulk, Repair, Merge) {
				near(t, fmt.Sprint(c, " in steps of ", length, " on ", cores, " cores"), share, rules[c].floor)
			}
		}
	}
}

func TestAnyClassTakesWhatIsSpare(t *testing.T) {
	for c := CatchUp; c < classes; c++ {
		near(t, c.String(), newBench(8).shares(5*ms, c)[c], 7.0/8)
	}
}

func TestWhatIsSpareGoesByRankAfterTheFloors(t *testing.T) {
	shares := newBench(8).shares(5*ms, Sweep, Repair, Merge)
	near(t, "repair", shares[Repair], rules[Repair].floor)
	near(t, "merging", shares[Merge], rules[Merge].floor)
	near(t, "sweeping", shares[Sweep], 7.0/8-rules[Repair].floor-rules[Merge].floor)
}

func TestASlowDiskHoldsBackOnlyWhatNeedsIt(t *testing.T) {
	for c, want := range map[Class]float64{Sweep: 7.0 / 8, Merge: rules[Merge].floor} {
		b := newBench(8)
		b.load = Load{PackTime: time.Second}
		near(t, c.String(), b.shares(5*ms, c)[c], want)
	}
}

func TestAPagePassesAllThatWaits(t *testing.T) {
	b := newBench(4)
	b.load = Load{Queue: time.Minute, PackTime: time.Minute}
	b.shares(20*ms, CatchUp, Sweep, Bulk, Repair, Merge)
	b.admit()
	b.ask(reading(Page), 1)
	b.ask(reading(Opening), 1)
	Equal(t, "steps that begin at once", b.admit(), 2)
}

func TestWritesThatHangHoldUpNoRead(t *testing.T) {
	b := newBench(4)
	b.ask(work{class: Repair, writes: true, size: place}, 100)
	for range 10 {
		b.admit()
		b.now = b.now.Add(overdue)
	}
	Equal(t, "writes that hang", len(b.running), 4)
	b.ask(reading(Repair), 1)
	Equal(t, "reads that begin", b.admit(), 1)
}

func TestALongStepIsSoonForgiven(t *testing.T) {
	b := newBench(1)
	b.load = Load{Queue: time.Minute}
	b.ask(reading(Sweep), 2)
	b.admit()
	b.now = b.now.Add(time.Hour)
	b.leave(b.running[0], b.now)
	Equal(t, "steps just after it", b.admit(), 0)
	b.now = b.now.Add(longestRest + ms)
	Equal(t, "steps after the longest rest", b.admit(), 1)
}

func TestSmallCallsShareAPlace(t *testing.T) {
	for logs, perPlace := range map[int]int{16: 16, 256: 1, 4096: 1} {
		b := newBench(4)
		b.ask(new(Scheduler).Writing(Opening).For(logs).work, 100)
		Equal(t, "the calls that have a turn", b.admit(), perPlace*5)
	}
}
