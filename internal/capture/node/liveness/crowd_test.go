package liveness

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAnOpeningPassesACrowdOfReaders(t *testing.T) {
	const crowd = 200
	for name, read := range map[string]func(*Roll){
		"HeardThrough": func(r *Roll) { r.HeardThrough(t.Context(), 0) },
		"Writers":      func(r *Roll) { r.Writers(t.Context(), 0, nil) },
		"Muster":       func(r *Roll) { Must(r.Muster(t.Context(), nil, protocol.MusterRequest{})) },
		"Call":         func(r *Roll) { Must(r.Call(t.Context(), 0, false)) },
	} {
		var readings atomic.Int64
		var over atomic.Bool
		roll := NewRoll(func() time.Time { // each reader looks at the clock while it has the roll
			if readings.Add(1); !over.Load() {
				time.Sleep(time.Millisecond)
			}
			return time.Now()
		})
		var readers sync.WaitGroup
		for range crowd {
			readers.Go(func() {
				for !over.Load() {
					read(roll)
				}
			})
		}
		wentFirst := make([]int64, 9)
		for i := range wentFirst {
			for next := readings.Load() + 3; readings.Load() < next; {
				time.Sleep(time.Millisecond)
			}
			before := readings.Load()
			roll.NoteOpenings(nil)
			wentFirst[i] = readings.Load() - before
		}
		over.Store(true)
		readers.Wait()
		slices.Sort(wentFirst)
		if usual := wentFirst[len(wentFirst)/2]; usual > crowd/2 {
			t.Errorf("%s: openings waited for %v of %d readers", name, wentFirst, crowd)
		}
	}
}

func TestAPersonsCallPassesTheLineOfReaders(t *testing.T) {
	roll, urgent := NewRoll(time.Now), Urgent(t.Context())
	roll.readers.Lock() // so a call that joins that line never returns
	roll.Writers(urgent, 0, nil)
	roll.WriteOffs(urgent)
	Must(roll.Muster(urgent, nil, protocol.MusterRequest{}))
	if _, all := roll.HeardThrough(urgent, 0); all == 0 {
		t.Error("an empty roll has vouched for nothing")
	}
}

func TestHeardThroughIsTheOldestVouchForAPartition(t *testing.T) {
	const partitions = 8
	random, roll := rand.New(rand.NewPCG(1, 0)), NewRoll(time.Now)
	for range 2000 {
		s := roll.session(protocol.Session{byte(random.IntN(6))})
		roll.last += time.Second
		s.enrolled, s.hungUp = true, random.IntN(3) == 0
		var behind []cluster.Partition
		for p := range cluster.Partition(partitions) {
			if random.IntN(2) == 0 {
				behind = append(behind, p)
			}
		}
		s.echoed(roll.last, roll.last, behind)
		roll.awaited.update(s)

		asked := cluster.Partition(random.IntN(partitions))
		running, all := roll.HeardThrough(t.Context(), asked)
		wantRunning, wantAll := roll.last, roll.last
		for _, s := range roll.sessions {
			vouched := s.proofFor(&asked).vouched
			wantAll = min(wantAll, vouched)
			if !s.hungUp {
				wantRunning = min(wantRunning, vouched)
			}
		}
		Equal(t, "of running recorders", running, roll.unixMicro(wantRunning))
		Equal(t, "of all", all, roll.unixMicro(wantAll))
	}
}

func TestALargeFleetIsHurriedOnlyWhileAPersonWaitsAndNothingIsShed(t *testing.T) {
	for name, c := range map[string]struct {
		recorders                       int
		isUrgent, isShedding, isHurried bool
	}{
		"a page":                     {400, true, false, true},
		"a page in an overload":      {400, true, true, false},
		"a sweeper":                  {400, false, false, false},
		"a sweeper of a small fleet": {40, false, true, true},
	} {
		roll, ctx := NewRoll(time.Now), t.Context()
		if c.isUrgent {
			ctx = Urgent(ctx)
		}
		roll.connected = c.recorders
		roll.NoteShedding(c.isShedding)
		s := roll.session(protocol.Session{1})
		end := roll.hurry(ctx, []*session{s}, 7)
		Equal(t, name, s.isHurriedSince(0), c.isHurried)
		end()
		Equal(t, name+", once it has ended", s.isHurriedSince(0), false)
	}
}
