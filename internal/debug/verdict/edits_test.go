package verdict_test

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// These edits make the rooms that the generator doesn't.

// swapNeighbours swaps events that share no key, whether or not one is the other's parent.
func (p *plan) swapNeighbours(logs [][]history.Record) {
	for range p.Events / 2 {
		log := pick(p, logs...)
		i := p.IntN(len(log) - 1)
		a, b := &log[i], &log[i+1]
		if !slices.ContainsFunc(a.Changes, func(x history.Change) bool {
			return slices.ContainsFunc(b.Changes, func(y history.Change) bool { return x.Key == y.Key })
		}) {
			*a, *b = *b, *a
			a.Pos, b.Pos = b.Pos, a.Pos
		}
	}
}

// annotate gives some events, on one replica, a member that kv ignores.
func (p *plan) annotate(logs [][]history.Record) {
	for range 5 {
		r := &logs[0][p.IntN(len(logs[0]))]
		if r.Kind == history.Event && !bytes.HasPrefix(r.Payload, []byte(`{"a"`)) {
			r.Payload = append([]byte(`{"a":1,`), r.Payload[1:]...)
		}
	}
}

func (p *plan) cutGaps(logs [][]history.Record) {
	for range 1 + p.IntN(3) {
		i := p.IntN(len(logs))
		from := p.IntN(len(logs[i]) - 6)
		logs[i] = slices.Delete(logs[i], from, from+1+p.IntN(5))
	}
}

func (p *plan) forgetParents(logs [][]history.Record) {
	for range 10 {
		logs[0][p.IntN(len(logs[0]))].Parents = nil
	}
}

// rewrite changes which events one replica is given, and has it apply them faithfully.
func (p *plan) rewrite(change func([]history.Record) []history.Record) {
	p.Repeats, p.CheckEvery = 0, 0
	p.edit = func(logs [][]history.Record) {
		replica, state := p.IntN(len(logs)), map[string][]byte{}
		logs[replica] = change(logs[replica])
		for i := range logs[replica] {
			r := &logs[replica][i]
			r.Pos = history.Pos(i + 1)
			for k, c := range r.Changes {
				r.Changes[k].Before, r.Changes[k].After = state[c.Key], state[c.Key]
			}
			if err := (kv.Reducer{}).Apply(reducer.Event{ID: r.ID, Payload: r.Payload}, r.Changes); err != nil {
				panic(err)
			}
			for _, c := range r.Changes {
				state[c.Key] = c.After
			}
		}
	}
}

// jumble shuffles a stretch of a log with no regard for causality.
func (p *plan) jumble(log []history.Record) []history.Record {
	stretch := log[p.IntN(len(log)/2):][:1+p.IntN(len(log)/2)]
	p.Shuffle(len(stretch), func(i, j int) { stretch[i], stretch[j] = stretch[j], stretch[i] })
	return log
}

func (p *plan) misdirect(log []history.Record) []history.Record {
	if r := &log[p.IntN(len(log))]; canon.Member(r.Payload, "key") != nil {
		key := pick(p, "k0", "k4", "elsewhere")
		r.Payload = bytes.Replace(r.Payload, canon.Member(r.Payload, "key"), canon.AppendText(nil, key), 1)
		r.Changes[0].Key = key
	}
	return log
}

func (p *plan) skipRun(log []history.Record) []history.Record {
	from := p.IntN(len(log) - 25)
	return slices.Delete(log, from, from+2+p.IntN(20))
}

// repeatRun gives a log some of its events again, in their order, as a reconnection does.
func (p *plan) repeatRun(log []history.Record) []history.Record {
	at := 1 + p.IntN(len(log))
	from := p.IntN(at)
	var run []history.Record
	for _, r := range log[from:min(at, from+2+p.IntN(40))] {
		if r.Changes = slices.Clone(r.Changes); r.Kind == history.Event {
			r.Time = log[at-1].Time
			run = append(run, r)
		}
	}
	return slices.Insert(log, at, run...)
}

// redeliver has one replica ignore such a run.
func (p *plan) redeliver(logs [][]history.Record) {
	replica, state := p.IntN(len(logs)), map[string][]byte{}
	logs[replica] = p.repeatRun(logs[replica])
	var last history.Pos
	for i := range logs[replica] {
		r := &logs[replica][i]
		for k, c := range r.Changes {
			if r.Pos <= last {
				r.Changes[k].Before, r.Changes[k].After = state[c.Key], state[c.Key]
			} else if r.Kind == history.Event {
				state[c.Key] = c.After
			}
		}
		last, r.Pos = max(last, r.Pos), history.Pos(i+1)
	}
}
