package truth_test

import (
	"fmt"
	"maps"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// aftermaths are scenarios about what follows a fault, and may cover it up. Most are short, so that their steps meet.
var aftermaths = []scenario{
	{"after nothing", anything, after(nil)},
	{"after a drift", anything, after((*playwright).drift)},
	{"after a bad load", anything, after((*playwright).loadBadly)},
	{"after a wrong outcome", anything, after((*playwright).slip)},
	{"after a skip", anything, after((*playwright).skip)},
	{"after a repeat", anything, after((*playwright).repeat)},
	{"after a change that only own hashes cover", anything, after((*playwright).changeUnrecorded)},
	{"after a skip, and then such a change", anything, after((*playwright).skip, (*playwright).changeUnrecorded)},
	{"a resync soon after a fault", anything, func(p *plan) {
		p.small()
		p.Keys, p.Repeats, p.CheckEvery, p.edit = pick(p, 1, 5, 30), 0, 0, p.resyncSoonAfterAFault
		p.fault(p.event())
	}},
	{"a fault that is overwritten", anything, func(p *plan) {
		p.small()
		p.upheaval()
		f := p.fault(p.event())
		f.Kind, f.Key, f.Add, f.Heal = pick(p, sim.Drift, sim.Content, sim.Skipped, sim.Misapplied), "own", false, 1+p.Uint64N(10)
	}},
	{"a run that is applied again, after late parents", anything, func(p *plan) {
		p.small()
		p.rewrite(func(acts []sim.Act) []sim.Act { return p.repeatRun(p.jumble(acts)) })
	}},
	{"a key that appears, and is long unused", anything, func(p *plan) {
		p.improvise(func(w *playwright) {
			w.drift(0)
			w.deliver(w.newEvent(`{"key":"own","op":"set","ts":0,"value":"loses"}`))
			for range 300 {
				w.deliver(w.anyEvent())
			}
		})
	}},
}

// after has a few of anything happen before and after each fault. Half of the rooms end with writes in flight.
func after(faults ...func(w *playwright, replica int)) func(*plan) {
	return func(p *plan) {
		p.improvise(func(w *playwright) {
			w.doAnything(w.IntN(6))
			for _, fault := range faults {
				if fault != nil {
					fault(w, w.anyReplica())
				}
				w.doAnything(2 + w.IntN(8))
			}
			for replica := range pick(p, 0, len(w.held)) {
				w.applyTo(replica, w.fromANewClient(w.anyEvent()))
			}
		})
	}
}

// playwright writes a story step by step. Its replicas are level after each step, and its faults are on the key "own".
type playwright struct {
	*plan
	story  sim.Story
	events []sim.Act
	held   []map[history.ID]bool // what each replica that has begun takes itself to have
	counts map[string]uint64     // of each origin's events
	now    int64                 // in ticks
}

// tick is how long each act takes.
const tick = 100 * time.Millisecond

func (p *plan) improvise(write func(*playwright)) {
	p.Replicas, p.Events, p.Origins, p.style.OwnHash = pick(p, 2, 3, 3), 20, 0, p.IntN(3) == 0
	p.interval = pick[uint64](p, 1, 4)
	p.edit = func(story sim.Story) {
		w := &playwright{plan: p, story: story, counts: map[string]uint64{}}
		for i := range story {
			if story[i].Acts = nil; i < 2 || p.IntN(2) == 0 { // or else it may join
				w.held = append(w.held, map[history.ID]bool{})
			}
		}
		w.deliver(w.fromANewClient(w.anyEvent()))
		write(w)
	}
}

func (w *playwright) anyReplica() int { return w.IntN(len(w.held)) }

func (w *playwright) do(replica int, acts ...sim.Act) {
	for _, a := range acts {
		w.now++
		a.Time = 1.8e18 + w.now*int64(tick)
		w.story[replica].Acts = append(w.story[replica].Acts, a)
	}
}

// newEvent follows the last one that was delivered.
func (w *playwright) newEvent(format string, args ...any) sim.Act {
	origin := pick(w.plan, "p", "q")
	w.counts[origin]++
	a := sim.Act{ID: history.ID{Origin: origin, Seq: w.counts[origin]}, Payload: fmt.Appendf(nil, format, args...)}
	if last := len(w.events) - 1; last >= 0 {
		a.Parents = []history.ID{w.events[last].ID}
	}
	return a
}

func (w *playwright) fromANewClient(newest sim.Act) sim.Act {
	w.counts[newest.ID.Origin]--
	newest.ID = history.ID{Origin: fmt.Sprint("u", len(w.counts)), Seq: 1}
	w.counts[newest.ID.Origin] = 1
	return newest
}

func (w *playwright) add(key string, n int) sim.Act {
	return w.newEvent(`{"key":%q,"n":%d,"op":"add"}`, key, n)
}

func (w *playwright) anyEvent() sim.Act { return w.add(pick(w.plan, "k0", "k4"), 1+w.IntN(9)) }

func (w *playwright) overwrite() sim.Act {
	return w.newEvent(`{"key":"own","op":"set","ts":%d,"value":%[1]d}`, 10+w.now)
}

func (w *playwright) applyTo(replica int, a sim.Act) {
	w.do(replica, a)
	w.held[replica][a.ID] = true
}

// deliver adds some events to the room, and gives each replica all that it lacks.
func (w *playwright) deliver(events ...sim.Act) {
	w.events = append(w.events, events...)
	for replica, held := range w.held {
		for _, a := range w.events {
			if !held[a.ID] {
				w.applyTo(replica, a)
			}
		}
	}
}

func (w *playwright) load(loader, lender int, a sim.Act) {
	a.Kind, a.Snapshot = sim.Load, newSnapshot(w.story)
	w.do(lender, sim.Act{Kind: sim.Save, Snapshot: a.Snapshot})
	if w.do(loader, a); loader == len(w.held) {
		w.held = append(w.held, nil)
	}
	w.held[loader] = maps.Clone(w.held[lender])
}

func (w *playwright) doAnything(steps int) {
	for range steps {
		switch replica := w.anyReplica(); w.IntN(9) {
		case 0:
			for each := range w.held {
				w.do(each, sim.Act{Kind: sim.Inspect, Traced: true})
			}
		case 1: // a restart, which may become a move
			w.load(replica, replica, sim.Act{})
		case 2: // a resync or a join
			w.load(w.IntN(min(len(w.story), len(w.held)+1)), replica, sim.Act{})
		case 3:
			w.deliver(w.overwrite())
		case 4: // two that cancel
			w.deliver(w.add("k4", 1))
			w.deliver(w.add("k4", -1))
		case 5: // two that one replica gets in the other order
			first, second := w.anyEvent(), w.fromANewClient(w.anyEvent())
			w.applyTo(replica, second)
			w.deliver(first, second)
		default:
			w.deliver(w.anyEvent())
		}
	}
}

var astray = sim.Act{Kind: sim.Mutate, ID: history.ID{Origin: "z", Seq: 1}, Payload: []byte(`{"key":"own","op":"put","ts":1,"value":"astray"}`)}

func (w *playwright) drift(replica int)     { w.do(replica, astray) }
func (w *playwright) loadBadly(replica int) { w.load(replica, w.anyReplica(), astray) }

func (w *playwright) changeUnrecorded(replica int) {
	w.do(replica, sim.Act{Kind: sim.Mutate})
	w.style.OwnHash = true
}

func (w *playwright) slip(replica int) {
	event := w.overwrite()
	wrong := event
	if wrong.Slip = pick(w.plan, sim.Ignored, sim.Corrupt); wrong.Slip == sim.Corrupt {
		wrong.Payload, wrong.Other = fmt.Appendf(nil, `{"key":"own","op":"set","ts":%d,"value":"other"}`, 10+w.now), event.Payload
	}
	w.applyTo(replica, wrong)
	w.deliver(event)
}

func (w *playwright) skip(replica int) {
	event := w.overwrite()
	w.held[replica][event.ID] = true
	w.deliver(event)
}

func (w *playwright) repeat(replica int) {
	event := w.add("own", 1)
	w.deliver(event)
	w.applyTo(replica, event)
}
