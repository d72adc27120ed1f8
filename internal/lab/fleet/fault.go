package fleet

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/lab/objects"
)

// kinds are planted in turn.
var kinds = []report.Kind{report.Misapplied, report.Disputed, report.Order, report.Content, report.Duplicate, report.Skipped, report.Drift}

// excess is what a fault adds to a count.
const excess = 1_000_000

// planting is a fault in the making. It damages a count or an owner, which no ordinary event
// overwrites, so the damage goes wherever the victim's snapshots do, and only a restore ends it.
type planting struct {
	*room
	victim, peer *replica
	key          int
}

// plant is damage that on-call will be paged for.
func (r *room) plant(kind report.Kind) bool {
	planted := r.damage(kind)
	if planted {
		r.beginIncident()
	}
	return planted
}

// runBadBuild is damage that only the sweepers will tell of.
func (r *room) runBadBuild() bool {
	planted := r.damage(report.Disputed)
	if planted {
		r.Fault.InStorm, r.incident.stage = true, over
	}
	return planted
}

// damage makes one replica differ from the others, if the room can take a fault now.
// When it returns, the records that show the fault have been given to the recorders.
func (r *room) damage(kind report.Kind) bool {
	running := r.running()
	if r.Fault != nil || r.questions > 0 || len(running) < 2 {
		return false
	}
	r.deliver()
	r.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	p := planting{room: r, victim: running[0], peer: running[1], key: r.generator.PickKey()}
	r.Fault = &fault{Kind: kind, Planted: r.now, Key: objects.Key(p.key), Applied: map[string][]history.Pos{}}
	switch kind {
	case report.Order:
		p.race()
	case report.Drift:
		p.drift()
	default:
		p.misdeliver(kind)
	}
	p.victim.damaged = true
	r.Fault.Replica, r.Fault.victim = p.victim.Replica, p.victim.run
	r.Fault.carriers = []*run{p.victim.run}
	for _, c := range running[1:] {
		r.Fault.witnesses = append(r.Fault.witnesses, c.run)
	}
	r.deliver()
	return true
}

// culprit has a client make one of the fault's events on a replica.
func (p *planting) culprit(on *replica, client int, edits ...objects.Edit) *event {
	p.Fault.Events = append(p.Fault.Events, history.ID{Origin: clients[client], Seq: p.bus.sent[client] + 1})
	e := on.actFor(client, edits...)
	e.fault = p.Fault
	return e
}

// race has two clients claim a key at once. Only the victim applies the second claim first.
func (p *planting) race() {
	order := p.random.Perm(len(clients))
	p.culprit(p.peer, order[0], p.generator.Claim(p.key))
	p.culprit(p.victim, order[1], p.generator.Claim(p.key))
}

// misdeliver has the victim get an event of the peer's wrong.
func (p *planting) misdeliver(kind report.Kind) {
	edits := []objects.Edit{p.generator.Add(p.key)}
	if kind != report.Skipped && p.random.IntN(4) == 0 { // a batch, whose other key comes to no harm
		edits = append(edits, p.generator.Write((p.key+1)%p.day.Keys))
	}
	e := p.culprit(p.peer, p.random.IntN(len(clients)), edits...).variant()
	p.victim.accept(e)
	switch kind {
	case report.Skipped:
		p.goOn(1 + p.random.IntN(3)) // its descendants
		return
	case report.Duplicate:
		p.victim.apply(e)
		p.goOn(p.random.IntN(4))
	case report.Disputed:
		e.build = objects.Canary
	case report.Content:
		e.edits[0].N += excess
		e.payload = objects.Payload(e.edits...)
	default:
		e.edits[0].N += excess
	}
	p.victim.apply(e)
}

// drift changes a value with no event: in memory, or as the victim loads the room on another server.
func (p *planting) drift() {
	f := p.Fault
	f.AtLoad = p.random.IntN(2) == 0
	if f.AtLoad {
		seat := slices.Index(p.replicas, p.victim)
		p.victim = p.place(seat, p.victim.unload())
		p.replicas[seat], p.victim.readyAt = p.victim, p.now
	}
	f.DriftedAfter = p.ends[p.victim.Replica]
	spoiled, err := objects.Edit{Op: objects.Add, N: excess}.Apply(p.victim.state[f.Key], objects.Stable)
	p.day.check(err)
	p.victim.set(f.Key, spoiled)
	if f.AtLoad {
		p.proceed()
	}
	p.goOn(p.random.IntN(4))
	p.peer.act(p.generator.Add(p.key))
}

// goOn has every running replica apply so many ordinary events of the peer's.
func (p *planting) goOn(events int) {
	for range events {
		p.peer.act(p.generator.Edits()...)
	}
	p.deliver()
}
