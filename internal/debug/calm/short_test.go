package calm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// shortened leaves one block in so many whole, as a peer's copy is, with short ones resting on it.
func shortened(arrivals []Arrival, wholeEvery int) []Arrival {
	var shelver packtest.Shelver
	arrivals = slices.Clone(arrivals)
	for i := range arrivals {
		if encoded := Must(shelver.Block("room", Must(block.Decode(arrivals[i].Block)))); (i+1)%wholeEvery != 0 {
			arrivals[i].Block = encoded
		}
	}
	return arrivals
}

func TestShortBlocksAreTakenAsWholeOnesAre(t *testing.T) {
	for seed := range uint64(4) {
		whole := arrivalsOf(sim.Config{
			Seed: seed, Replicas: 4, Events: 3000, Rate: 5, Keys: 50, Origins: int(seed % 3 * 10), Batches: 0.2, CheckEvery: 100, OwnHash: true,
			Lives: []sim.Life{{Kind: sim.Join, Event: 1000, Replica: 3, Peer: 1}, {Kind: sim.Restart, Event: 2000, Replica: 2, Checked: true}},
		})
		a, r := shortened(whole, 5), new(Room)
		want := takeAll(t, new(Room), whole)
		Equal(t, "records", takeAll(t, r, a).Records, want.Records)
		if r.values.bytes() > 32<<10 {
			t.Errorf("seed %d keeps %d bytes of values", seed, r.values.bytes())
		}
		for i := 1; i+1 < len(a); i += 2 {
			a[i], a[i+1] = a[i+1], a[i]
			a[i].At, a[i+1].At = a[i+1].At, a[i].At
		}
		Equal(t, "records, out of order and twice", takeAll(t, new(Room), slices.Concat(a, a[:3])).Records, want.Records)
	}
}

func TestShortBlocksGoOnFromASeed(t *testing.T) {
	logs, truth, err := sim.Generate(sim.Config{Events: 1500, Rate: 5, Keys: 20})
	Check(err)
	var src memory.Source
	arrivals := cut(truth.Replicas, slices.Clone(logs))
	seeded := Must(block.Decode(arrivals[5].Block))
	for _, span := range seeded { // the seed ends in the middle of a block
		Check(src.Append("room", span.Replica, logs[slices.Index(truth.Replicas, span.Replica)][:span.First()+3]...))
		src.SetTail("room", span.Replica, source.Live)
	}
	seed, r := Must(ReadSeed(t.Context(), &src, "room")), NewUnseeded()
	for i := range seed.ends {
		span := seeded[slices.IndexFunc(seeded, func(s history.Span) bool { return s.Replica == seed.ends[i].Replica })]
		seed.ends[i].Chain, seed.ends[i].run = span.ChainAt(seed.ends[i].End), span.Epoch
	}
	Must(r.Sow(seed, time.Now(), new(Replays)))
	for _, a := range shortened(arrivals, 1000)[5:] {
		Must(take(r, a, kv.Reducer{}))
	}
	Equal(t, "warming or waiting", r.Warming() || !r.WaitsSince().IsZero(), false)
}

func TestAValueThatIsWrongOrLostRaisesAnAlarm(t *testing.T) {
	spoilers := map[error]func(*Room){
		nil:          func(*Room) {},
		errUnspelled: func(r *Room) { r.values.items = nil },
		errStated:    func(r *Room) { r.lanes[0].state++ },
		errTwoValues: func(r *Room) {
			for i, item := range r.values.items {
				r.values.text[item.to-1] ^= 1
				r.values.items[i].hash = block.ValueHash(item.key, r.values.text[item.from:item.to])
			}
		},
	}
	for want, spoil := range spoilers {
		arrivals, progress := arrivalsOf(sim.Config{Events: 500, Rate: 5, Keys: 3})[:2], map[string]*history.Progress{}
		for i := range arrivals {
			spans := Must(block.Decode(arrivals[i].Block))
			for j, span := range spans {
				if i == 0 {
					progress[span.Replica] = Must(history.Resume(new(history.Origins), history.Checkpoint{}))
				}
				for k := range span.Records {
					Must(progress[span.Replica].Advance(&span.Records[k]))
				}
				if i == 1 {
					spans[j].Checkpoints = []history.Checkpoint{progress[span.Replica].Checkpoint(span.Chain)}
				}
			}
			arrivals[i].Block = Must(block.Append(nil, "room", spans))
		}
		a, r := shortened(arrivals, 1000), new(Room)
		takeAll(t, r, a[:1])
		spoil(r)
		if _, err := take(r, a[1], kv.Reducer{}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// A node writes a busy room's blocks whole, and those of its lulls short.
func TestAShortBlockMayFollowAnyNumberOfWholeOnes(t *testing.T) {
	whole := arrivalsOf(sim.Config{Events: 1000, Keys: 20})
	Equal(t, "records", takeAll(t, new(Room), slices.Concat(whole[:10], shortened(whole, 1000)[10:])).Records, 3000)
}

func BenchmarkTakeShort(b *testing.B) {
	arrivals, records := shortened(arrivalsOf(sim.Config{Events: 20_000, Rate: 7}), 1<<30), 0
	for b.Loop() {
		records += takeAll(b, new(Room), arrivals).Records
	}
	b.ReportMetric(float64(b.Elapsed())/float64(records), "ns/record")
}
