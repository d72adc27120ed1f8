package bench

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// The room has 3,000 client origins and 2.2 million Zipf keys, and gets 700 events a second, so its replicas
// never share a cut. Its history ends at about the moment when the command starts. With `--live` it then goes
// on in real time. Just before that an ordinary event touches each damaged key, so that no later one shows a
// drift or heals a split, and the truth holds whenever it is asked.
//
// Its shapes:
//
//   - `faults`: 54 faults of every kind, spread over its depth, healed and lasting, and six partitions of two
//     to five minutes.
//   - `healthy`: the partitions, and a repeat that changes nothing.
//   - `long-partition`: one fault in the middle of a one-hour partition.
//   - `hot-key`: one key takes every write, and all 54 faults.
//   - `fast`: `faults` at 20,000 events a second, without partitions.
//   - `many-splits`: one bug splits the replicas a million times.
//
// A short room scales these down. The full hour needs 4 million events, and the full million splits 8
// million.

// BigRoom describes one long, busy room.
type BigRoom struct {
	Name     string
	Shape    string   // one of Shapes
	With     []string // some of Features, or AllFeatures
	Events   uint64
	Replicas int
	Seed     uint64
	Live     time.Duration // how long it goes on in real time after Events
}

const (
	weekRate      = 700       // events a second: 400 million fit in a week's retention
	roomKeys      = 2_200_000 // 400 million events touch most, for a state of over 100 MB
	roomOrigins   = 3000
	roomFaults    = 54 // each kind three times in each manner
	minRoomEvents = 10_000
	stretch       = 1000 // records that a short cat or replay prints
)

// shapes turn a healthy room into a benchmark's.
var shapes = map[string]func(*plan){
	"healthy": func(p *plan) { p.partitions(); p.harmlessRepeat() },
	"faults":  func(p *plan) { p.partitions(); p.faults() },
	"fast":    func(p *plan) { p.Rate = min(20_000, float64(p.events)/10); p.faults() },
	"hot-key": func(p *plan) { p.Keys = 1; p.faultsOn("k0") },
	"long-partition": func(p *plan) {
		lasts := min(time.Hour, p.duration()*2/3)
		events := uint64(lasts.Seconds() * p.Rate)
		from := (p.events - events) / 2
		p.Partitions = []sim.Partition{{Event: from, Lasts: lasts, Side: []int{p.Replicas - 1}}}
		p.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: from + events/2, Replicas: []int{p.Replicas - 1}, Key: "planted"}}
	},
	"many-splits": func(p *plan) {
		times := min(1_000_000, p.events/8)
		p.Faults = []sim.Fault{{
			Kind: sim.Misapplied, Event: p.events / 4, Replicas: []int{p.Replicas - 1}, Add: true, Times: times, Every: p.events / 2 / times,
		}}
	},
}

// Shapes lists the kinds of room.
func Shapes() []string { return slices.Sorted(maps.Keys(shapes)) }

// plan is a room's config in the making.
type plan struct {
	sim.Config
	events uint64 // before it goes live
	random *rand.Rand
}

// config lays the room out so that its history ends at about the given moment.
func (b BigRoom) config(now time.Time) (sim.Config, error) {
	switch {
	case shapes[b.Shape] == nil:
		return sim.Config{}, fmt.Errorf("%q is not a shape: want one of %v", b.Shape, Shapes())
	case b.Events < minRoomEvents || b.Replicas < 3 || b.Live < 0:
		return sim.Config{}, errors.New("a room needs at least 10,000 events and three replicas")
	}
	p := plan{
		Config: sim.Config{Room: b.Name, Seed: b.Seed, Replicas: b.Replicas, Origins: roomOrigins, Rate: weekRate, Keys: roomKeys, CheckFirst: true},
		events: b.Events, random: rand.New(rand.NewPCG(b.Seed, 0)),
	}
	shapes[b.Shape](&p)
	if err := b.addFeatures(&p); err != nil {
		return sim.Config{}, err
	}
	p.settle()
	p.landmarks()
	p.Events = b.Events + uint64(b.Live.Seconds()*p.Rate)
	p.Start = now.Add(-p.duration()).Truncate(time.Millisecond)
	return p.Config, nil
}

func (p *plan) duration() time.Duration {
	return time.Duration(float64(p.events) / p.Rate * float64(time.Second))
}

// settle has each fault shown and healed, if it ever will be, before the room goes
// live. The truth is written then, and must hold however much later it is asked.
func (p *plan) settle() {
	for i := range p.Faults {
		if f := &p.Faults[i]; f.Heal == 0 && (f.Kind == sim.Drift || !f.Add && f.Key == "") {
			f.Settle = p.events/100*97 - f.Event
		}
	}
}

// landmarks chooses the positions that questions can name: all over the room, each with another
// a stretch later, and more closely in the partitions and the last ten minutes.
func (p *plan) landmarks() {
	spread := func(count, from, length uint64) {
		for i := range count {
			p.Landmarks = append(p.Landmarks, history.Pos(from+length*(i+1)/(count+1)))
		}
	}
	spread(200, 0, p.events)
	spread(200, stretch, p.events)
	recent := recentEvents(p.events)
	spread(50, p.events-recent, recent)
	for _, cut := range p.Partitions {
		spread(50, cut.Event, uint64(cut.Lasts.Seconds()*p.Rate))
	}
	slices.Sort(p.Landmarks)
	p.Landmarks = slices.Compact(p.Landmarks)
}

// recentEvents is how many events a room's last ten minutes hold, or a short room's last fiftieth.
func recentEvents(events uint64) uint64 { return min(600*weekRate, events/50) }

// depth picks an event in the i-th of n equal parts of the room's middle nine tenths.
func (p *plan) depth(i, n int) uint64 {
	return uint64(float64(p.events) * (0.05 + 0.9*(float64(i)+p.random.Float64()/2)/float64(n)))
}

// partitions cuts one replica off for two to five minutes, six times, or for less in a short room.
func (p *plan) partitions() {
	const count = 6
	for i := range count {
		lasts := min(2*time.Minute+time.Duration(p.random.Int64N(int64(3*time.Minute))), p.duration()/50)
		p.Partitions = append(p.Partitions, sim.Partition{Event: p.depth(i, count), Lasts: lasts, Side: []int{i % p.Replicas}})
	}
}

// faults plants each kind in three manners: soon healed, on whichever key the
// event has, and lasting. Replicas a and b end up equal, so that they can agree.
func (p *plan) faults() {
	for i := range roomFaults {
		kind, round := sim.Kinds[i%len(sim.Kinds)], i/len(sim.Kinds)
		f := sim.Fault{Kind: kind, Event: p.depth(i, roomFaults), Replicas: []int{2 + p.random.IntN(p.Replicas-2)}}
		switch own := fmt.Sprintf("planted-%d", i); {
		case kind == sim.Duplicate: // only an add can be doubled, and nothing erases that
			f.Add, f.Late = true, p.random.IntN(100)
		case round%3 == 0:
			f.Key, f.Heal, f.Replicas = own, 1+p.random.Uint64N(min(5000, p.events/200)), []int{p.random.IntN(p.Replicas)}
		case kind == sim.Order: // it may set a apart from b, so it lasts only until near the end
			f.Heal = p.events/100*97 - f.Event
		case round%3 == 1:
			f.Add = needsAdd(kind)
		case kind == sim.Drift: // it shows only when its key is next touched
			f.Key, f.Add = "k4", true
		default:
			f.Key = own
		}
		p.Faults = append(p.Faults, f)
	}
}

// needsAdd reports whether a kind of fault is sure to count only if its event is
// an add. A set may lose to a concurrent one, and then either verdict is right.
func needsAdd(kind sim.Kind) bool {
	return kind == sim.Duplicate || kind == sim.Content || kind == sim.Skipped
}

// harmlessRepeat is no split, but the truth has places for bounds only in a room with a fault.
func (p *plan) harmlessRepeat() {
	p.Faults = []sim.Fault{{Kind: sim.Duplicate, Event: p.events / 2, Replicas: []int{0}, Key: "repeated"}}
}

// faultsOn plants, on one key, the kinds whose truth is exact there. Replicas seldom match on that key,
// and the truth doesn't know where. So the first fault is a miscount that no later ones can cancel.
func (p *plan) faultsOn(key string) {
	kinds := []sim.Kind{sim.Misapplied, sim.Duplicate, sim.Skipped, sim.Content, sim.Drift}
	count := int(min(roomFaults, p.events/(2048)))
	for i := range count {
		kind := kinds[i%len(kinds)]
		p.Faults = append(p.Faults, sim.Fault{
			Kind: kind, Event: p.depth(i, count), Replicas: []int{2 + p.random.IntN(p.Replicas-2)},
			Key: key, Add: needsAdd(kind) || i/len(kinds)%2 == 0, Amount: 1000 * int64(i+1),
		})
	}
}
