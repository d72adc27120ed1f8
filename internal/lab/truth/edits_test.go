package truth_test

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/lab/sim"
)

// These edits make the stories that the generator doesn't.

// swapNeighbours swaps events that share no key, whether or not one is the other's parent.
func (p *plan) swapNeighbours(story sim.Story) {
	for range p.Events / 2 {
		acts := pick(p, story...).Acts
		i := p.IntN(len(acts) - 1)
		ours, _ := sim.KV{}.Keys(acts[i].Payload, nil)
		theirs, _ := sim.KV{}.Keys(acts[i+1].Payload, nil)
		if !slices.ContainsFunc(ours, func(key string) bool { return slices.Contains(theirs, key) }) {
			acts[i], acts[i+1] = acts[i+1], acts[i]
		}
	}
}

// annotate gives some events, on one replica, a member that kv ignores.
func (p *plan) annotate(story sim.Story) {
	for range 5 {
		if a := &story[0].Acts[p.IntN(len(story[0].Acts))]; a.Kind == sim.Apply && a.Slip == 0 {
			a.Slip, a.Payload, a.Other = sim.Corrupt, append([]byte(`{"a":1,`), a.Payload[1:]...), a.Payload
		}
	}
}

func (p *plan) forgetParents(story sim.Story) {
	for range 10 {
		story[0].Acts[p.IntN(len(story[0].Acts))].Parents = nil
	}
}

// rewrite changes which events one replica is given.
func (p *plan) rewrite(change func([]sim.Act) []sim.Act) {
	p.Repeats, p.CheckEvery = 0, 0
	p.edit = func(story sim.Story) {
		part := &story[p.IntN(len(story))]
		part.Acts = change(part.Acts)
	}
}

// jumble shuffles some of a replica's events with no regard for causality.
func (p *plan) jumble(acts []sim.Act) []sim.Act {
	some := acts[p.IntN(len(acts)/2):][:1+p.IntN(len(acts)/2)]
	p.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	return acts
}

// delayPastRestores has one of the events before each restore come after it, unless the replica applies it there anyway.
// No snapshot may lie between, since that would have to bring the event.
func (p *plan) delayPastRestores(acts []sim.Act) []sim.Act {
	for i := len(acts) - 1; i > 0; i-- {
		if acts[i].Kind != sim.Load {
			continue
		}
		end := i
		if acts[i-1].Kind == sim.Save && acts[i-1].Snapshot == acts[i].Snapshot {
			end--
		}
		at := end - 1 - p.IntN(6)
		if at < 0 || slices.ContainsFunc(acts[at:end], func(a sim.Act) bool { return a.Kind != sim.Apply }) {
			continue
		}
		if late := acts[at]; end < i {
			acts = slices.Insert(acts, i+1, late)
		}
		acts = slices.Delete(acts, at, at+1)
	}
	return acts
}

func (p *plan) misdirect(acts []sim.Act) []sim.Act {
	if a := &acts[p.IntN(len(acts))]; canon.Member(a.Payload, "key") != nil {
		key := canon.AppendText(nil, pick(p, "k0", "k4", "elsewhere"))
		a.Slip, a.Payload, a.Other = sim.Corrupt, bytes.Replace(a.Payload, canon.Member(a.Payload, "key"), key, 1), a.Payload
	}
	return acts
}

func (p *plan) skipRun(acts []sim.Act) []sim.Act {
	from := p.IntN(len(acts) - 25)
	return slices.Delete(acts, from, from+2+p.IntN(20))
}

// deliverAgain gives a replica some of its events again, in their order, as a reconnection does.
func (p *plan) deliverAgain(acts []sim.Act, slip sim.Slip) []sim.Act {
	at := 1 + p.IntN(len(acts))
	from := p.IntN(at)
	var run []sim.Act
	for _, a := range acts[from:min(at, from+2+p.IntN(40))] {
		if a.Slip, a.Time = slip, 0; a.Kind == sim.Apply {
			run = append(run, a)
		}
	}
	return slices.Insert(acts, at, run...)
}

func (p *plan) repeatRun(acts []sim.Act) []sim.Act { return p.deliverAgain(acts, 0) }

func (p *plan) redeliver(story sim.Story) {
	part := &story[p.IntN(len(story))]
	part.Acts = p.deliverAgain(part.Acts, sim.Dropped)
}

// stopCascades has each event that would be ignored do all but its cascade.
func (p *plan) stopCascades(story sim.Story) {
	slip := pick(p, sim.Shallow, sim.Unlisted)
	for _, part := range story {
		for i, a := range part.Acts {
			if a.Slip == sim.Ignored {
				part.Acts[i].Slip = slip
			}
		}
	}
}

func (p *plan) changeUnrecorded(story sim.Story) {
	if part := &story[p.IntN(len(story))]; len(part.Acts) > 0 {
		part.Acts = slices.Insert(part.Acts, 1+p.IntN(len(part.Acts)), sim.Act{Kind: sim.Mutate})
	}
}

// spoil changes one key of one snapshot, between its source and its restore.
func (p *plan) spoil(story sim.Story) {
	var loads []*sim.Act
	for _, part := range story {
		for i, a := range part.Acts {
			if a.Kind == sim.Load {
				loads = append(loads, &part.Acts[i])
			}
		}
	}
	if len(loads) > 0 {
		a := pick(p, loads...)
		a.ID, a.Payload = history.ID{Origin: "z", Seq: 1}, []byte(pick(p,
			`{"key":"k0","op":"put","ts":0,"value":"spoiled"}`, `{"key":"k4","n":1000,"op":"add"}`, `{"key":"untouched","n":1,"op":"add"}`))
	}
}

// shareASnapshot has all the loads take the first snapshot of the first replica.
func shareASnapshot(story sim.Story) {
	story[0].Acts = slices.DeleteFunc(story[0].Acts, func(a sim.Act) bool { return a.Kind == sim.Save && a.Snapshot > 0 })
	for _, part := range story {
		for i := range part.Acts {
			part.Acts[i].Snapshot = 0
		}
	}
}

// migrate has each load add a key. One replica may give it another value, and half of the rooms get any fault besides.
func (p *plan) migrate(oneIsOdd bool) {
	if p.IntN(2) == 0 {
		p.fault(p.event())
	}
	first, odd := p.edit, p.IntN(p.Replicas)
	p.edit = func(story sim.Story) {
		if first != nil {
			first(story)
		}
		for replica, part := range story {
			unit := "px"
			if oneIsOdd && replica == odd {
				unit = "pt"
			}
			for i := range part.Acts {
				if a := &part.Acts[i]; a.Kind == sim.Load {
					a.ID, a.Migrates = history.ID{Origin: "migration", Seq: 1}, unit == "px"
					a.Payload = []byte(`{"key":"unit","op":"put","ts":0,"value":"` + unit + `"}`)
				}
			}
		}
	}
}

// resyncSoonAfterAFault has one replica load another's snapshot, a few acts after either went wrong. It goes on with the events that it then lacks.
func (p *plan) resyncSoonAfterAFault(story sim.Story) {
	faulty, at := p.Faults[0].Replicas[0], int(p.Faults[0].Event)
	sides := []int{faulty, (faulty + 1 + p.IntN(len(story)-1)) % len(story)}
	if p.IntN(3) == 0 {
		slices.Reverse(sides)
	}
	lender, loader, number := &story[sides[0]], &story[sides[1]], newSnapshot(story)
	near := func(part *sim.Part) int { return min(len(part.Acts), max(1, at-2+p.IntN(pick(p, 6, 20)))) }
	taken, left := near(lender), near(loader)
	held := lender.Acts[:taken:taken]
	var rest []sim.Act
	for i, a := range loader.Acts {
		same := func(b sim.Act) bool { return b.Kind == sim.Apply && b.ID == a.ID }
		if i < left {
			a.Time = 0
		}
		if a.Kind == sim.Apply && !slices.ContainsFunc(held, same) && !slices.ContainsFunc(rest, same) {
			rest = append(rest, a)
		}
	}
	lender.Acts = slices.Concat(held, []sim.Act{{Kind: sim.Save, Snapshot: number}}, lender.Acts[taken:])
	loader.Acts = slices.Concat(loader.Acts[:left], []sim.Act{{Kind: sim.Load, Snapshot: number}}, rest)
}
