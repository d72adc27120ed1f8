package flow_test

import (
	"testing"
	"time"

	"example.com/splitpoint/internal/send/flow"
)

func (r *rig) backlog(bytes uint64, waited time.Duration) flow.Backlog {
	return flow.Backlog{Bytes: bytes, Since: r.now.Add(-waited)}
}

func TestWhenTheNextRoundIsDue(t *testing.T) {
	batch := func(r *rig) { r.BatchLeft(1, 0, r.now) }
	large := func(r *rig) { r.BatchLeft(1000, 0, r.now) }
	landed := func(age time.Duration) event { return func(r *rig) { r.BatchSaved(r.now.Add(-age)) } }
	three := all(batch, pass(75*ms), batch, pass(75*ms), batch)
	sliced := all(overload, func(r *rig) { r.Allow(r.backlog(6000, 6*second), r.now) }, batch)
	for _, c := range []struct {
		name         string
		past         event
		chosen, want time.Duration
	}{
		{"the first at once", all(), 0, 0},
		{"then an interval apart", batch, 0, 75 * ms},
		{"or as the host chose", batch, 10 * ms, 10 * ms},
		{"later among many recorders", all(heard(900, 0), batch), 0, 275 * ms},
		{"later for a busy recorder in a large fleet", all(heard(400, 0), large), 0, 250 * ms},
		{"but not in a small one", all(heard(16, 0), large), 0, 75 * ms},
		{"nor for a quiet recorder", all(heard(400, 0), batch), 0, 75 * ms},
		{"nor once it has fallen quiet", all(heard(400, 0), large, landed(0), pass(3*second), batch), 0, 75 * ms},
		{"but within a second", all(heard(100_000, 0), batch), 0, second},
		{"two may be unsaved", all(batch, pass(75*ms), batch), 0, 75 * ms},
		{"three hold up the next", three, 0, 4 * second},
		{"until the first is saved", all(three, landed(150*ms)), 0, 75 * ms},
		{"or a later one", all(three, landed(0)), 0, 75 * ms},
		{"a slice waits for the one before", sliced, 0, 4 * second},
		{"and no longer", all(sliced, landed(0)), 0, 0},
		{"after the last slice all is as before", all(sliced, landed(0), batch), 0, 75 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := play(c.past)
			if got := max(r.NextRound(c.chosen).Sub(r.now), 0); got != c.want {
				t.Errorf("it is due in %v, want %v", got, c.want)
			}
		})
	}
}

func TestHowMuchOfABacklogGoes(t *testing.T) {
	const stream = -1
	for _, c := range []struct {
		name   string
		past   event
		bytes  int
		waited time.Duration
		want   int
	}{
		{"all of a small one", all(), 6000, 75 * ms, 6000},
		{"all of an outage's", saved(time.Minute), 6000, time.Minute, 6000},
		{"all of a fresh one in an overload", overload, 6000, 400 * ms, 6000},
		{"1.5 s of an older one", overload, 6000, 6 * second, 1500},
		{"an eighth of a very old one", overload, 80_000, 80 * second, 10_000},
		{"a short break doesn't end the overload", all(overload, saved(ms), pass(2*second)), 6000, 6 * second, 1500},
		{"a longer one does", all(overload, saved(ms), pass(3*second)), 6000, 6 * second, 6000},
		{"750 ms if it is level with the other recorders'", all(overload, heard(1, 6*second)), 6000, 6 * second, 750},
		{"more if it is behind them", all(overload, heard(1, 4500*ms)), 6000, 6 * second, 1500},
		{"less if it is ahead", all(overload, heard(1, 20*second)), 6000, 6 * second, 400},
		{"old word of them is forgotten", all(overload, heard(1, 20*second), pass(10*second), heard(1, 0)), 6000, 6 * second, 1500},
		{"a log that gathers much in a round gets a stream", all(), 256 << 10, 75 * ms, stream},
		{"not one that has only waited long", all(), 1 << 20, 3 * second, 1 << 20},
		{"unless its backlog is huge", all(), 2 << 20, 6 * second, stream},
		{"in an overload its slice must be", overload, 2 << 20, 6 * second, 512 << 10},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := play(c.past)
			got, backlog := stream, r.backlog(uint64(c.bytes), c.waited)
			if !r.Hot(backlog, r.now) {
				got, _ = r.Allow(backlog, r.now)
			}
			if min(got, c.bytes) != c.want {
				t.Errorf("%d bytes may go, want %d", got, c.want)
			}
		})
	}
}

func TestBatchesWaitForRoom(t *testing.T) {
	r := play()
	for _, c := range []struct {
		change int
		room   bool
	}{{8<<20 - 1, true}, {1, false}, {-1, true}} {
		r.Batched(c.change)
		if _, room := r.Allow(r.backlog(1, 0), r.now); room != c.room {
			t.Errorf("after %+d bytes, room is %t", c.change, room)
		}
	}
}

func TestALargeBatchLeavesEarlyUnlessItHasSlices(t *testing.T) {
	r := play(overload)
	if r.EndsBatch(4<<20-1) || !r.EndsBatch(4<<20) {
		t.Error("a batch doesn't end at 4 MiB")
	}
	r.Allow(r.backlog(6000, 6*second), r.now)
	if r.EndsBatch(4 << 20) {
		t.Error("a round's slices are parted")
	}
}

func TestStreamsShareTheirRoom(t *testing.T) {
	for _, c := range []struct {
		name                          string
		asked, underWay, begun, share int
	}{
		{"one has the largest run", 1, 0, 1, 6 << 20},
		{"many share evenly", 16, 0, 16, 1 << 20},
		{"too many wait", 40, 0, 32, 512 << 10},
		{"none takes more than is free", 2, 15 << 20, 2, 1 << 20},
		{"stuck ones don't stop the others", 2, 16 << 20, 2, 64 << 10},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, begun := play(), 0
			for range c.asked {
				if r.BeginStream(0, time.Time{}) {
					begun++
				}
			}
			r.Streamed(c.underWay)
			if share := r.StreamShare(0, time.Time{}); begun != c.begun || share != c.share {
				t.Errorf("%d streams get %d bytes each, want %d and %d", begun, share, c.begun, c.share)
			}
		})
	}
}

// Each round waits for the one before, whose slowest run takes a fixed time. Other runs are quick.
func TestSlowSavingIsNotMultipliedOnNodesThatAreNotSaturated(t *testing.T) {
	const bytesPerSecond = 1000
	for _, round := range []time.Duration{2 * second, 3500 * ms} {
		r, waited := play(), 5*round
		for range 100 {
			backlog := r.backlog(uint64(waited.Seconds()*bytesPerSecond), waited)
			sent, _ := r.Allow(backlog, r.now)
			since := backlog.After(uint64(sent), r.now)
			all(pass(10*ms), saved(10*ms), pass(round-10*ms), saved(round))(r)
			waited = r.now.Sub(since)
		}
		if waited > round*11/10 {
			t.Errorf("where saving takes %v, records wait %v to be sent", round, waited)
		}
	}
}
