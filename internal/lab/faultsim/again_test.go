package faultsim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// outing is a room whose replicas come and go at random between a sound server and one that is cut off. It is guarded by world.mu.
type outing struct {
	*world
	random     *rand.Rand
	home, away *server
	members    []string // nil if the room lists none
	travellers []*traveller
	events     uint64
}

const outingRoom = "outing"

// traveller is one of its replicas.
type traveller struct {
	name string
	log  *recorder.Log // nil while it isn't loaded
	on   *server
	held
	stored held // what it had when it last left home

	traceless bool // no list has it, and it has only ever run on the server that is cut off
}

// held is a state, with the number of events that made it.
type held struct {
	values  map[string][]byte
	applied uint64
}

func (h held) clone() held { return held{maps.Clone(h.values), h.applied} }

// playOuting runs checkAskingAgain alone, on a schedule's cluster.
func playOuting(s *schedule, broken sabotage, spools string, told *story) tally {
	s.retention = cluster.DefaultRetention
	w, end := startWorld(s, broken, spools, told)
	ctx, cancel := context.WithTimeout(w.ctx, 2*mostRecovery)
	defer cancel()
	nodes := w.connect(readerMachine)
	w.checkAskingAgain(ctx, broken.source(nodes), w.addKnownServer(ctx, "stranger"))
	nodes.Close()
	end()
	return w.tally
}

// checkAskingAgain asks while a recorder is cut off, lets it return, and asks again. Nothing happens
// in between, so each first answer must have been the same, or a refusal.
func (w *world) checkAskingAgain(ctx context.Context, src source.Source, away *server) {
	o := &outing{world: w, random: w.randomFor(outingRoom), home: w.addKnownServer(ctx, "home"), away: away}
	o.begin()
	mend := w.network.cut(isolating(away.name)...)
	var moments []time.Time
	for range 3 + o.random.IntN(8) {
		o.step()
		time.Sleep(oneOf(o.random, 200*time.Millisecond, 200*time.Millisecond, time.Second, 4*time.Second))
		moments = append(moments, time.Now().Add(-time.Millisecond))
	}
	time.Sleep(mostLag + time.Second)
	queries := []verdict.Query{{}, oneOf(o.random, verdict.Query{Replicas: liveReplicas}, verdict.Query{Until: verdict.Bound{Time: oneOf(o.random, moments...)}})}
	first := o.askAll(ctx, src, queries)
	mend()
	if err := away.flush(ctx); err != nil {
		w.violate(liveness, "%s can't flush once it is back: %v", away.name, err)
	}
	for i, again := range o.askAll(ctx, src, queries) {
		if !ShowsOpenBugs() && first[i].Culprit != nil && o.blamesTheTraceless(again) {
			w.countAnswer("a newcomer had split earlier")
			queries[i].Replicas = first[i].Replicas
			again = o.askAll(ctx, src, queries[i:i+1])[0]
		}
		w.checkSameAnswer(first[i], again)
	}
}

// blamesTheTraceless reports whether a split is that of a replica to which no list, origin or record on any node
// pointed during the cut. A split then need only be the earliest among the replicas that its report names.
func (o *outing) blamesTheTraceless(r *report.Report) bool {
	c := r.Culprit
	return c != nil && c.Kind == report.Misapplied && slices.ContainsFunc(o.travellers, func(t *traveller) bool {
		return t.name == c.Replica && t.traceless
	})
}

func gist(r *report.Report) string {
	if c := r.Culprit; c != nil {
		return fmt.Sprint(c.Kind, c.ID, c.Replica)
	}
	return string(r.Outcome)
}

func (w *world) checkSameAnswer(first, again *report.Report) {
	switch {
	case first.Outcome == report.Refused:
		w.countAnswer("refused, and then " + string(again.Outcome))
	case gist(first) != gist(again):
		w.violate(promise4, "while a recorder was cut off: %s; and once it was back: %s", describe(first), describe(again))
	default:
		w.countAnswer("the same again")
	}
}

func (o *outing) askAll(ctx context.Context, src source.Source, queries []verdict.Query) (reports []*report.Report) {
	for _, q := range queries {
		q.Room, q.Reducer = outingRoom, kv.Reducer{}
		r, err := verdict.Bisect(ctx, src, q)
		if err != nil {
			o.violate(promise4, "%s: an error in place of a verdict or a refusal: %v", q.Room, err)
			r = &report.Report{Outcome: report.Refused}
		}
		o.note("%s %v, until %v: %s", q.Room, q.Replicas, max(0, q.Until.Time.Sub(o.began)), describe(r))
		reports = append(reports, r)
	}
	return reports
}

// begin has two or three replicas apply an event at home.
func (o *outing) begin() {
	names := []string{"a", "b", "c"}[:2+o.random.IntN(2)]
	if o.random.IntN(2) == 0 {
		o.members = names
	}
	o.mu.Lock()
	for _, name := range names {
		empty := held{values: map[string][]byte{}}
		t := &traveller{name: name}
		o.travellers = append(o.travellers, t)
		o.load(t, o.home, empty)
	}
	o.advance(nil)
	o.mu.Unlock()
	time.Sleep(oneOf(o.random, time.Second, mostLag))
}

func (o *outing) step() {
	o.mu.Lock()
	defer o.mu.Unlock()
	t := oneOf(o.random, o.travellers...)
	switch dice := o.random.IntN(12); {
	case dice < 3:
		o.advance(nil)
	case dice < 6:
		o.advance(t)
	case dice < 7:
		o.unload(t)
	case dice < 8 && o.members == nil:
		newcomer := &traveller{name: fmt.Sprint("new", len(o.travellers)), stored: t.clone(), traceless: true}
		o.travellers = append(o.travellers, newcomer)
		o.load(newcomer, o.away, t.held)
	case t.on == o.home:
		o.load(t, oneOf(o.random, o.away, o.away, o.home), t.held)
	default:
		from := oneOf(o.random, t.held, t.stored, oneOf(o.random, o.travellers...).held)
		o.mu.Unlock()
		time.Sleep(oneOf(o.random, 0, mostLag+time.Second))
		o.mu.Lock()
		o.load(t, o.home, from)
	}
}

func (o *outing) unload(t *traveller) {
	if t.log == nil {
		return
	}
	o.note("%s/%s closes on %s", outingRoom, t.name, t.on.name)
	if Check(t.log.Close()); t.on == o.home {
		t.stored = t.clone()
	}
	t.log = nil
}

func (o *outing) load(t *traveller, on *server, from held) {
	t.traceless = t.traceless && on == o.away
	o.unload(t)
	o.note("%s/%s loads %d events on %s, and lists %v", outingRoom, t.name, from.applied, on.name, o.members)
	t.on, t.held, t.log = on, from.clone(), Must(on.recorder.Log(outingRoom, t.name, o.members...))
	on.onSaved[t.log] = func(history.Pos) {}
	cut := map[string]uint64{}
	if t.applied > 0 {
		cut[origin] = t.applied
	}
	Check(t.log.Restore(&recorder.State{Cut: cut, Values: t.values}))
}

// advance has the replicas that are loaded catch up with one more event, which one of them may get wrong. Each event has its own key.
func (o *outing) advance(wrong *traveller) {
	o.events++
	for _, t := range slices.DeleteFunc(slices.Clone(o.travellers), func(t *traveller) bool { return t.log == nil }) {
		for t.applied < o.events {
			t.applied++
			id, key, value := history.ID{Origin: origin, Seq: t.applied}, fmt.Sprint("k", t.applied), 1
			if t == wrong && t.applied == o.events {
				value = 0
			}
			o.note("%s/%s applies %v (wrongly: %v)", outingRoom, t.name, id, value == 0)
			t.values[key] = fmt.Appendf(nil, `{"id":"%v","ts":1,"value":%d}`, id, value)
			Check(t.log.Append(&recorder.Event{
				ID: id, Changes: []history.Change{{Key: key, After: t.values[key]}},
				Payload: fmt.Appendf(nil, `{"op":"set","key":%q,"value":1,"ts":1}`, key),
			}))
		}
	}
}
