package truth_test

import (
	"math/rand/v2"
	"time"

	"example.com/splitpoint/internal/lab/sim"
)

// plan is a room in the making, and the dice that shape it.
type plan struct {
	*rand.Rand
	sim.Config
	interval uint64
	edit     func(sim.Story) // changes the story after the fact
	style    sim.Style
	gaps     bool
}

// expectation is what a scenario promises, whatever the judge finds. It keeps
// a scenario from passing because it stopped doing what its name says.
type expectation int

const (
	anything expectation = iota
	agreement
	aSplit
)

type scenario struct {
	name  string
	want  expectation
	shape func(p *plan)
}

var scenarios = []scenario{
	{"healthy", agreement, func(*plan) {}},
	{"healthy, busy and partitioned", agreement, func(p *plan) { p.busy(); p.partition(); p.partition(); p.Repeats = 0.1 }},
	{"healthy, ragged", agreement, func(p *plan) { p.ragged() }},
	{"healthy, parents come late", agreement, func(p *plan) { p.Repeats, p.CheckEvery, p.edit = 0, 0, p.swapNeighbours }},
	{"healthy, payloads differ to no effect", agreement, func(p *plan) { p.edit = p.annotate }},
	{"healthy lives", agreement, func(p *plan) { p.lives() }},
	{"thousands of origins", aSplit, func(p *plan) {
		p.Origins, p.Events, p.Replicas, p.interval = 5000, 3000, 2, max(128, p.interval)
		p.sure(p.event(), "own")
	}},
	{"one fault", anything, func(p *plan) { p.fault(p.event()) }},
	{"one fault, ragged", anything, func(p *plan) { p.ragged(); p.fault(p.event()) }},
	{"never the same cut", aSplit, func(p *plan) { p.busy(); p.sure(p.event(), "own") }},
	{"first event", aSplit, func(p *plan) { p.sure(1, "own") }},
	{"last event", anything, func(p *plan) { p.fault(p.Events) }},
	{"on a checkpoint", aSplit, func(p *plan) {
		p.Rate, p.Repeats, p.CheckEvery, p.Lag, p.interval = 0.1, 0, 0, nil, 16
		p.sure(16*uint64(1+p.IntN(2))+uint64(p.IntN(2)), "own")
	}},
	{"very hot key", anything, func(p *plan) { p.busy(); p.Keys = 1; p.fault(p.event()) }},
	{"very hot key, ragged", anything, func(p *plan) { p.busy(); p.ragged(); p.Keys = 1; p.fault(p.event()); p.fault(p.event()) }},
	{"inside a partition", anything, func(p *plan) { p.fault(p.partition() + 1 + uint64(p.IntN(8))) }},
	{"two faults, ancestral", aSplit, func(p *plan) { p.Rate = 4; p.sure(p.Events/4, "own"); p.sure(p.Events*3/4, "other") }},
	{"two faults, concurrent", aSplit, func(p *plan) { p.busy(); at := p.event(); p.sure(at, "own"); p.sure(at+2, "other") }},
	{"heals at once, then a lasting one", aSplit, func(p *plan) {
		p.plant(sim.Fault{Kind: sim.Misapplied, Event: p.Events / 4, Key: "own", Heal: 1})
		p.sure(p.Events*3/4, "other")
	}},
	{"heals", anything, func(p *plan) { p.sure(p.event(), "own").Heal = 1 + uint64(p.IntN(20)) }},
	{"two errors cancel", aSplit, func(p *plan) {
		first := *p.plant(sim.Fault{Kind: sim.Misapplied, Event: p.event(), Key: pick(p, "k4", "own"), Add: true})
		first.Event, first.Amount = first.Event+1+uint64(p.IntN(8)), -1
		p.Faults = append(p.Faults, first)
	}},
	{"most replicas share a bug", aSplit, func(p *plan) {
		p.Replicas = max(3, p.Replicas)
		p.plant(sim.Fault{Kind: sim.Misapplied, Event: p.event(), Add: true}).Replicas = p.Perm(p.Replicas)[1:]
	}},
	{"all wrong alike", agreement, func(p *plan) { p.allWrong(p.event()) }},
	{"all wrong alike, then a split", aSplit, func(p *plan) {
		key := p.allWrong(p.Events / 4).Key
		p.plant(sim.Fault{Kind: sim.Misapplied, Event: p.Events * 3 / 4, Key: key, Add: true})
	}},
	{"shared faults of any kind", anything, func(p *plan) { p.fault(p.event()).Replicas = p.Perm(p.Replicas)[p.IntN(2):] }},
	{"merge bug on a key that takes every write", anything, func(p *plan) { p.busy(); p.Keys, p.Puts, p.Ragged = 1, 1, p.IntN(2) == 0 }},
	{"merge bug here and there", anything, func(p *plan) { p.Puts = pick(p, 0.02, 0.3); p.fault(p.event()) }},
	{"one bug, many times", anything, func(p *plan) { f := p.fault(p.event()); f.Every, f.Times = 2+uint64(p.IntN(9)), 100 }},
	{"many faults", anything, func(p *plan) {
		p.partition()
		for range 2 + p.IntN(5) {
			p.fault(p.event())
		}
	}},
	{"a check finds a key that no event touches", aSplit, func(p *plan) {
		p.CheckEvery = 10
		p.plant(sim.Fault{Kind: sim.Drift, Event: p.Events / 2, Key: "untouched"})
	}},
	{"bad restore", aSplit, func(p *plan) {
		f := p.plant(sim.Fault{Kind: sim.Drift, Event: p.event(), Key: pick(p, "k0", "untouched"), Add: true})
		p.Lives = []sim.Life{{Kind: sim.Restart, Event: f.Event, Replica: f.Replicas[0]}}
	}},
	{"a fault among restarts", aSplit, func(p *plan) {
		p.sure(p.event(), "own")
		for range 3 {
			p.Lives = append(p.Lives, sim.Life{Kind: sim.Restart, Event: p.event(), Replica: p.IntN(p.Replicas)})
		}
	}},
	{"a fault among lives", anything, func(p *plan) { p.lives(); p.fault(p.event()) }},
	{"healthy, in any order at all", agreement, func(p *plan) { p.rewrite(p.jumble) }},
	{"parents that come late among lives", anything, func(p *plan) { p.small(); p.lives(); p.rewrite(p.delayPastRestores) }},
	{"healthy, other parents under one id", agreement, func(p *plan) { p.edit = p.forgetParents }},
	{"content names another key", anything, func(p *plan) { p.rewrite(p.misdirect) }},
	{"a run of skipped events", anything, func(p *plan) { p.rewrite(p.skipRun) }},
	{"gaps", anything, func(p *plan) { p.fault(p.event()); p.gaps = true }},
	{"one key drifts on most replicas", anything, func(p *plan) { p.share(sim.Drift, pick(p, "k0", "k1", "k4")) }},
	{"most replicas repeat an event", anything, func(p *plan) { p.share(sim.Duplicate, "") }},
	{"a shared fault inside a partition", anything, func(p *plan) {
		p.Keys = 5
		p.share(pick(p, sim.Misapplied, sim.Skipped, sim.Duplicate, sim.Drift), pick(p, "", "k0"))
		p.partition()
	}},
	{"a shared fault and another on its key", anything, func(p *plan) {
		p.Keys = 5
		p.share(pick(p, sim.Misapplied, sim.Skipped, sim.Duplicate, sim.Drift), "k0")
		p.fault(p.event()).Key = "k0"
	}},
	{"a fault, and a run that is delivered again", anything, func(p *plan) { p.fault(p.event()); p.edit = p.redeliver }},
	{"a run that is applied again", anything, func(p *plan) { p.rewrite(p.repeatRun) }},
	{"a fault among lives in a small room", anything, func(p *plan) { p.small(); p.lives(); p.fault(p.event()) }},
	{"a bug that comes back after restores", anything, func(p *plan) {
		p.small()
		p.lives()
		f := p.fault(p.event())
		f.Every, f.Times = 5+uint64(p.IntN(20)), 100
	}},
	{"a merge bug among lives", anything, func(p *plan) { p.small(); p.lives(); p.Puts = pick(p, 0.02, 0.3) }},
	{"three faults on one key", anything, func(p *plan) {
		p.small()
		for range 3 {
			p.fault(p.event()).Key = "k0"
		}
	}},
	{"a fleet that deploys", anything, func(p *plan) {
		for range 4 + p.IntN(8) {
			replicas := p.Perm(p.Replicas)
			p.Lives = append(p.Lives, sim.Life{Kind: pick(p, sim.Restart, sim.Restart, sim.Resync), Event: p.event(), Replica: replicas[0], Peer: replicas[1]})
		}
		for range p.IntN(3) {
			p.fault(p.event())
		}
	}},
	{"gaps among lives", anything, func(p *plan) { p.lives(); p.fault(p.event()); p.gaps = true }},
	{"a healthy board", agreement, func(p *plan) { p.board(); p.upheaval() }},
	{"a fault on a board", anything, func(p *plan) { p.board(); p.upheaval(); p.fault(p.event()) }},
	{"a merge bug on a board", anything, func(p *plan) { p.board(); p.upheaval(); p.Puts = pick(p, 0.02, 0.3) }},
	{"a cascade that stops short", anything, func(p *plan) {
		p.board()
		p.upheaval()
		p.plant(sim.Fault{Kind: sim.Misapplied, Event: p.event(), Ignore: true, Every: 2, Times: pick[uint64](p, 1, 10)})
		p.edit = p.stopCascades
	}},
	{"two builds", anything, func(p *plan) {
		p.upheaval()
		f := p.fault(p.event())
		f.Kind, f.Replicas, f.Every, f.Times = sim.Misapplied, p.Perm(p.Replicas)[1+p.IntN(p.Replicas-1):], 7, pick[uint64](p, 1, 10)
		p.style.TwoBuilds = true
	}},
	{"a healthy whole state", agreement, func(p *plan) { p.whole(); p.upheaval() }},
	{"a fault in a whole state", anything, func(p *plan) { p.whole(); p.upheaval(); p.fault(p.event()) }},
	{"a fault in a whole board", anything, func(p *plan) { p.whole(); p.board(); p.upheaval(); p.fault(p.event()) }},
	{"healthy, with own hashes", agreement, func(p *plan) { p.small(); p.upheaval(); p.style.OwnHash = true }},
	{"a fault, with own hashes", anything, func(p *plan) { p.small(); p.upheaval(); p.fault(p.event()); p.style.OwnHash = true }},
	{"state that only own hashes cover", anything, func(p *plan) { p.small(); p.upheaval(); p.edit, p.style.OwnHash = p.changeUnrecorded, true }},
	{"a snapshot that is spoiled on the way", anything, func(p *plan) { p.small(); p.lives(); p.edit = p.spoil }},
	{"all migrate one snapshot", anything, func(p *plan) { p.reloadTogether(); p.migrate(false) }},
	{"all migrate one snapshot, one of them wrongly", anything, func(p *plan) { p.reloadTogether(); p.migrate(true) }},
	{"each migrates in its own time", anything, func(p *plan) { p.restartInTurn(); p.migrate(false) }},
	{"each migrates in its own time, one of them wrongly", anything, func(p *plan) { p.restartInTurn(); p.migrate(true) }},
}

// newPlan throws the dice for a scenario's room.
func newPlan(s scenario, seed uint64) *plan {
	p := &plan{Rand: rand.New(rand.NewPCG(seed, uint64(len(s.name))))}
	p.Config = sim.Config{
		Room: roomName, Seed: p.Uint64(), Replicas: pick(p, 2, 2, 3, 3, 4, 5), Events: 60 + uint64(p.IntN(pick(p, 40, 200, 500))),
		Origins: pick(p, 0, 7, 300), Rate: pick(p, 4.0, 60, 661), Keys: pick(p, 5, 30, 1000),
		Batches: pick(p, 0, 0.2), Repeats: pick(p, 0, 0.03), CheckEvery: pick[uint64](p, 0, 0, 0, 50), Listed: p.IntN(2) == 0,
	}
	if p.IntN(4) == 0 {
		p.Lag = []time.Duration{0, p.during(p.Events / 3)}
	}
	p.interval = p.anyInterval()
	s.shape(p)
	return p
}

func pick[T any](p *plan, choices ...T) T { return choices[p.IntN(len(choices))] }

// anyInterval spares rooms with large cuts the shortest intervals, which only cost time.
func (p *plan) anyInterval() uint64 {
	return max(pick[uint64](p, 1, 4, 16, 64, 1024), uint64(p.Origins/40))
}

// event picks an event that has some after it.
func (p *plan) event() uint64 { return 1 + p.Uint64N(p.Events-12) }

// during is about how long so many events take.
func (p *plan) during(events uint64) time.Duration {
	return time.Duration(float64(events) / p.Rate * float64(time.Second))
}

func (p *plan) busy() { p.Rate, p.Lag = pick(p, 661.0, 2000), nil }

func (p *plan) partition() uint64 {
	at := p.event()
	p.Partitions = append(p.Partitions, sim.Partition{Event: at, Lasts: p.during(10 + p.Uint64N(p.Events/2)), Side: p.Perm(p.Replicas)[:1+p.IntN(p.Replicas-1)]})
	return at
}

func (p *plan) ragged() {
	if p.Ragged = true; p.IntN(2) == 0 {
		p.Lives = append(p.Lives, sim.Life{Kind: sim.Leave, Event: p.Events/2 + p.event()/2, Replica: p.IntN(p.Replicas)})
	}
}

func (p *plan) lives() {
	if p.IntN(2) == 0 {
		p.Lives = append(p.Lives, sim.Life{Kind: sim.Join, Event: p.event(), Replica: p.Replicas - 1})
	}
	for range 1 + p.IntN(3) {
		replicas, at := p.Perm(p.Replicas), p.event()
		p.Lives = append(p.Lives, sim.Life{
			Kind: pick(p, sim.Restart, sim.Rollback, sim.Resync), Event: at, Replica: replicas[0], Peer: replicas[1], Back: 1 + p.Uint64N(at),
		})
	}
}

// reloadTogether has every replica load the first one's state.
func (p *plan) reloadTogether() {
	p.Events = min(p.Events, 120)
	at := p.event()
	for replica := range p.Replicas {
		p.Lives = append(p.Lives, sim.Life{Kind: sim.Resync, Event: at, Replica: replica})
	}
	p.edit = shareASnapshot
}

// restartInTurn has each replica load its own state, at any moment.
func (p *plan) restartInTurn() {
	p.Events = min(p.Events, 120)
	for replica := range p.Replicas {
		p.Lives = append(p.Lives, sim.Life{Kind: sim.Restart, Event: p.event(), Replica: replica})
	}
}

// upheaval is any of the things that a healthy room goes through, or none.
func (p *plan) upheaval() {
	for _, do := range []func(){p.ragged, p.lives, func() { p.partition() }} {
		if p.IntN(3) == 0 {
			do()
		}
	}
}

func (p *plan) board() { p.Events, p.style.Product = min(p.Events, 150), sim.Board{} }

func (p *plan) whole() {
	p.Events, p.Keys, p.style.Whole = min(p.Events, 100), min(p.Keys, 30), pick(p, 1, 10, 1000)
}

// plant plants a fault on any one replica.
func (p *plan) plant(f sim.Fault) *sim.Fault {
	if f.Replicas = []int{p.IntN(p.Replicas)}; f.Kind == sim.Order {
		f.Event = min(f.Event, p.Events-1)
	}
	p.Faults = append(p.Faults, f)
	return &p.Faults[len(p.Faults)-1]
}

// fault plants any fault on whatever the event is. It may well have no effect.
func (p *plan) fault(event uint64) *sim.Fault {
	f := sim.Fault{Kind: pick(p, sim.Kinds...), Event: event, Add: p.IntN(3) == 0, Ignore: p.IntN(3) == 0, Late: pick(p, 0, 3, 50)}
	if f.Kind == sim.Order {
		f.Key = pick(p, "", "k0")
	}
	return p.plant(f)
}

// sure plants any fault so that it splits the room for good.
func (p *plan) sure(event uint64, key string) *sim.Fault {
	f := p.fault(event)
	if f.Kind == sim.Skipped { // it shows only once a descendant is born
		p.Events = max(p.Events, event+70)
	}
	if f.Key, f.Add = key, f.Add || f.Kind == sim.Duplicate; f.Kind == sim.Drift {
		p.CheckEvery = p.Events // the only record that will look at the key
	}
	return f
}

// small keeps a room's faults close together.
func (p *plan) small() { p.Replicas, p.Events = min(p.Replicas, 3), min(p.Events, 90) }

// share plants one fault on all the replicas of a small room, or on all but one.
func (p *plan) share(kind sim.Kind, key string) {
	p.small()
	f := p.fault(p.event())
	f.Kind, f.Key, f.Replicas = kind, key, p.Perm(p.Replicas)[p.IntN(4)/3:]
}

func (p *plan) allWrong(event uint64) *sim.Fault {
	f := p.plant(sim.Fault{Kind: sim.Misapplied, Event: event, Key: "own", Ignore: p.IntN(2) == 0})
	if f.Replicas = p.Perm(p.Replicas); p.IntN(2) == 0 {
		f.Key, f.Add = "k0", true
	}
	return f
}
