package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/table"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// product is the host of room r.
type product struct {
	*rig
	table     *table.Table // its registry
	members   []string
	unclosed  *recorder.Log // that a replica has left behind
	isCrowded bool
}

func withProduct(t *testing.T, play func(*product)) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		play(&product{rig: r, table: table.New(), members: []string{"a", "b"}})
	})
}

// host starts a server with the product's registry.
func (p *product) host(name string) *recorder.Recorder {
	return p.hostWith(recorder.Options{Name: name, Registry: p.table})
}

func (p *product) hostWith(options recorder.Options) *recorder.Recorder {
	config := Must(p.admin.Authority.Issue(options.Name, cluster.RoleRecorder, p.admin.Map))
	options.Spool, options.TrackCuts = cmp.Or(options.Spool, p.TempDir()), true
	rec := Must(hook.Open(uplink.Cluster(config, p.dialer(options.Name)), options))
	p.Cleanup(func() { crash(rec) })
	time.Sleep(time.Second)
	return rec
}

// crowd makes it a large fleet, whose verdicts are asked for as a person's questions.
func (p *product) crowd() {
	for i := range 33 {
		options := recorder.Options{Name: fmt.Sprint("bystander ", i), Registry: p.table, Spool: p.TempDir()}
		config := Must(p.admin.Authority.Issue(options.Name, cluster.RoleRecorder, p.admin.Map))
		rec := Must(hook.Open(uplink.Cluster(config, p.dialer(options.Name)), options))
		p.Cleanup(func() { crash(rec) })
	}
	p.isCrowded = true
	time.Sleep(3 * time.Second)
}

// stored is a snapshot of a counter to which each event adds one.
type stored struct {
	events, count int
	from          recorder.Provenance
}

// tenure is a replica's run.
type tenure struct {
	*recorder.Log
	stored
}

func (p *product) open(on *recorder.Recorder, replica string) *recorder.Log {
	return Must(on.Log("r", replica, p.members...))
}

func (p *product) load(on *recorder.Recorder, replica string, snapshot stored) *tenure {
	s := &tenure{Log: p.open(on, replica)}
	s.restore(snapshot)
	return s
}

func (s *tenure) restore(snapshot stored) {
	state := counterAt(snapshot.events, snapshot.count)
	s.stored, state.Provenance = snapshot, snapshot.from
	Check(s.Restore(state))
}

func (s *tenure) snapshot() stored {
	return stored{s.events, s.count, Must(s.Snapshot(counterAt(s.events, s.count)))}
}

func (s *tenure) hash() string {
	return history.StateHash{}.After(&history.Record{Changes: []history.Change{{Key: "k", After: counterAt(0, s.count).Values["k"]}}}).String()
}

func (s *tenure) unload() stored {
	defer func() { Check(s.Close()) }()
	return s.snapshot()
}

func (s *tenure) apply(n, excess int) {
	change := history.Change{Key: "k", Before: counterAt(0, s.count).Values["k"], After: counterAt(0, s.count+1+excess).Values["k"]}
	s.events, s.count = max(s.events, n), s.count+1+excess
	Check(s.Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: uint64(n)}, Payload: []byte(`{"op":"add","key":"k","n":1}`), Changes: []history.Change{change}}))
}

func (p *product) ask(src source.Source, q verdict.Query) string {
	q.Room, q.Reducer = "r", kv.Reducer{}
	ctx := p.soon()
	if p.isCrowded {
		ctx = source.ForQuestion(ctx, nil)
	}
	answer, err := verdict.Bisect(ctx, src, q)
	if err != nil {
		return "error"
	} else if c := answer.Culprit; c != nil {
		return fmt.Sprint(c.Kind, " ", c.ID, " on ", c.Replica)
	}
	return string(answer.Outcome)
}

func (p *product) bare() string { return p.ask(p.reader, verdict.Query{}) }

var firstStored = stored{events: 1, count: 1}

// Each of these is refused beside a silent recorder with no registry. What is given to hidden happens in one twin only.
var twinPasts = map[string]struct {
	play          func(p *product, home, away *recorder.Recorder, hidden func(func()))
	without, with string
}{
	"a move": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		snapshot := b.unload()
		a.apply(2, 0)
		hidden(func() { s := p.load(away, "b", snapshot); s.apply(2, 50); s.unload() })
		b = p.load(home, "b", snapshot)
		b.apply(2, 0)
		a.apply(3, 90)
		b.apply(3, 0)
	}, "misapplied u:3 on a", "misapplied u:2 on b"},
	"a reload": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		a.unload()
		snapshot := b.unload()
		hidden(func() { s := p.load(away, "b", snapshot); s.apply(2, 50); s.unload() })
		p.load(home, "a", snapshot).apply(2, 0)
		p.load(home, "b", snapshot).apply(2, 0)
	}, "agree", "misapplied u:2 on b"},
	"a first load": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		p.cutOnceSettled()
		hidden(func() { s := p.load(away, "b", firstStored); s.apply(2, 50); s.unload() })
		p.load(home, "a", firstStored).apply(2, 0)
		p.load(home, "b", firstStored).apply(2, 0)
	}, "agree", "misapplied u:2 on b"},
	"a closed room": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		a.apply(2, 0)
		b.apply(2, 0)
		a.unload()
		snapshot := b.unload()
		hidden(func() { p.load(away, "a", snapshot).apply(3, 0); p.load(away, "b", snapshot).apply(3, 50) })
	}, "agree", "misapplied u:3 on b"},
	"a brief skip": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		a.apply(2, 0)
		a.apply(3, 0)
		b.apply(3, 0)
		Check(errors.Join(a.Close(), b.Close()))
		hidden(func() { (&tenure{p.open(away, "b"), b.stored}).apply(2, 0) })
	}, "skipped u:2 on b", "agree"},
	"a stay that is still open": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		a.apply(2, 0)
		b.apply(2, 0)
		var c *recorder.Log
		hidden(func() { c = p.open(away, "c") }) // the nodes have its opening, so it has no row
		p.cutOnceSettled()
		if c != nil {
			s := &tenure{Log: c}
			s.restore(firstStored)
			s.apply(2, 50)
		}
	}, "agree", "misapplied u:2 on c"},
	"a stay that opened before its cut": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		p.load(home, "a", firstStored).unload()
		snapshot := p.load(home, "b", firstStored).unload()
		var b *recorder.Log
		hidden(func() { b = p.open(away, "b") })
		p.cutOnceSettled()
		if b != nil {
			s := &tenure{Log: b}
			s.restore(snapshot)
			s.apply(2, 50)
			s.unload()
		}
		for range 3 { // after which the nodes forget the runs that have added nothing
			time.Sleep(2 * time.Second)
			p.load(home, "b", snapshot).unload()
		}
		p.load(home, "a", snapshot).apply(2, 0)
		p.load(home, "b", snapshot).apply(2, 0)
	}, "agree", "misapplied u:2 on b"},
	"a bad load": {func(p *product, home, away *recorder.Recorder, hidden func(func())) {
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		a.apply(2, 0)
		b.apply(2, 0)
		a.snapshot() // or b may have copied its drift
		b.unload()
		hidden(func() { s := p.load(away, "b", firstStored); s.apply(2, 50); s.unload() })
		p.load(home, "b", stored{events: 2, count: 52})
	}, "drift <nil> on b", "misapplied u:2 on b"},
}

func (p *product) cutOnceSettled() {
	time.Sleep(15 * time.Second)
	p.cut("away", "*")
	time.Sleep(time.Second)
}
