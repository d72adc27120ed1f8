package verdict_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// A play is a room that a loop makes, where a world's script would be too long or can't say it:
// its events have parents and any number of keys, and its capture may begin late.
type play struct {
	rule    func(reducer.Event, reducer.State) error
	actors  []*actor
	numbers map[string]uint64
}

type actor struct {
	*play
	name    string
	state   reducer.Map
	cut     map[string]uint64
	heads   []string
	records []object
	whole   bool // it records only hashes
}

type (
	object = map[string]any
	deed   struct {
		id      history.ID
		parents []string
		payload string
	}
)

// compute is calculate for several operations, on keys of any name: "x+1 *=2". A word with no operator is ignored,
// and "x<1" raises x to 1.
func compute(event reducer.Event, state reducer.State) error {
	for _, word := range words(event) {
		at := slices.IndexFunc([]byte(word), func(c byte) bool { return c == '+' || c == '=' || c == '<' })
		if at < 0 {
			continue
		}
		held, n := number(string(state.Get(word[:at]))), number(word[at+1:])
		state.Set(word[:at], fmt.Append(nil, map[byte]int{'+': held + n, '=': n, '<': max(held, n)}[word[at]]))
	}
	return nil
}

// number is zero for an absent value.
func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func words(event reducer.Event) []string {
	var text string
	Check(json.Unmarshal(event.Payload, &text))
	return strings.Fields(text)
}

func newPlay() (p *play, a, b *actor) {
	p = &play{rule: compute, numbers: map[string]uint64{}}
	return p, p.cast("a"), p.cast("b")
}

func (p *play) cast(name string) *actor {
	p.actors = append(p.actors, &actor{play: p, name: name, state: reducer.Map{}, cut: map[string]uint64{}})
	return p.actors[len(p.actors)-1]
}

// make has a replica write an event on top of all that it has applied.
func (a *actor) make(payload string, args ...any) deed { return a.makeAs(a.name, payload, args...) }

func (a *actor) makeAs(origin, payload string, args ...any) deed {
	a.numbers[origin]++
	d := deed{history.ID{Origin: origin, Seq: a.numbers[origin]}, slices.Clone(a.heads), fmt.Sprintf(payload, args...)}
	a.apply(d)
	return d
}

func (a *actor) apply(deeds ...deed) {
	for _, d := range deeds {
		a.botch(d, d.payload)
	}
}

// botch logs an event, and does another payload's work.
func (a *actor) botch(d deed, payload string) {
	line := object{"id": d.id.String(), "parents": append([]string{}, d.parents...), "payload": d.payload}
	whole := object{}
	if a.whole {
		if whole["before"] = a.hash(); len(a.records) == 0 {
			whole["state"] = a.values()
		}
	}
	before, after := object{}, object{}
	for _, c := range a.secretly(payload) {
		before[c.Key], after[c.Key] = json.RawMessage(c.Before), json.RawMessage(c.After)
	}
	if a.whole {
		whole["after"], line["whole"] = a.hash(), whole
	} else {
		line["before"], line["after"] = before, after
	}
	a.cut[d.id.Origin] = max(a.cut[d.id.Origin], d.id.Seq)
	a.heads = append(slices.DeleteFunc(a.heads, func(id string) bool { return id == d.id.String() || slices.Contains(d.parents, id) }), d.id.String())
	a.records = append(a.records, line)
}

func (a *actor) secretly(payload string) []history.Change {
	return Must(reducer.Track(a.state, reducer.Event{Payload: Must(json.Marshal(payload))}, a.rule))
}

// own gives the last record the product's own hash.
func (a *actor) own(hash string, args ...any) {
	a.records[len(a.records)-1]["own_hash"] = fmt.Sprintf(hash, args...)
}

func (a *actor) values() object {
	state := object{}
	for key, value := range a.state {
		state[key] = json.RawMessage(value)
	}
	return state
}

func (a *actor) hash() string { return hashOf(a.state) }

func hashOf(state reducer.Map) string {
	var sum history.StateHash
	for key, value := range state {
		sum = sum.Add(history.KeyHash(key, Must(canon.Value(value))))
	}
	return sum.String()
}

// log writes a "check" or a "restore" of the replica's state, as its "state" or its "hash", and returns the fields.
func (a *actor) log(kind, form string) object {
	fields := object{"cut": maps.Clone(a.cut)}
	switch {
	case a.whole:
		fields["whole"] = object{"hash": a.hash(), "state": a.values()}
	case form == "hash":
		fields[form] = a.hash()
	default:
		fields[form] = a.values()
	}
	a.records = append(a.records, object{kind: fields})
	return fields
}

// beginCapture drops what the replicas have logged so far.
func beginCapture(actors ...*actor) {
	for _, a := range actors {
		a.records = nil
	}
}

// exchange has two replicas write by turns, with one event of each always in flight. Deliver may stand in for b's apply.
func exchange(a, b *actor, rounds int, payload func(i int) string, each func(round int, toB deed) (delivered bool)) {
	var toA, toB deed
	for i := range rounds + 1 {
		nextA, nextB := toA, toB
		if i < rounds {
			nextB, nextA = a.make("%s", payload(2*i)), b.make("%s", payload(2*i+1))
		}
		if i > 0 {
			if a.apply(toA); !each(i, toB) {
				b.apply(toB)
			}
		}
		toA, toB = nextA, nextB
	}
}

func (p *play) reducer() reducer.Reducer {
	if !p.actors[0].whole {
		return reducer.Func("play", p.rule)
	}
	return reducer.Func("whole", func(event reducer.Event, keys reducer.State) error {
		var values map[string]json.RawMessage
		Check(json.Unmarshal(keys.Get(history.WholeKey), &values))
		a := &actor{state: reducer.Map{}}
		for key, value := range values {
			a.state[key] = value
		}
		if err := p.rule(event, a.state); err != nil {
			return err
		}
		keys.Set(history.WholeKey, Must(json.Marshal(a.values())))
		keys.Set("hash", Must(json.Marshal(a.hash())))
		return nil
	})
}

// capture leaves out the records that are nil.
func (p *play) capture() *memory.Source {
	src := &memory.Source{Interval: 16, SpanSize: 64}
	p.captureMore(src, 0)
	return src
}

// captureMore adds each replica's records past a position.
func (p *play) captureMore(src *memory.Source, past int) {
	for _, a := range p.actors {
		for i, line := range a.records {
			if line != nil && i >= past {
				line["room"], line["replica"], line["pos"] = room, a.name, i+1
				Check(src.Append(room, a.name, Must(new(lines.Parser).Parse(Must(json.Marshal(line)))).Record))
			}
		}
	}
}

// gist is an answer without positions, outcomes and who is behind.
func gist(r *report.Report) string {
	short := func(c *report.Culprit) *report.Culprit {
		if c == nil {
			return nil
		}
		brief := *c
		brief.Positions, brief.Outcomes, brief.Keys = nil, nil, c.Keys[:min(len(c.Keys), 3)]
		return &brief
	}
	return strings.ReplaceAll(answer(&report.Report{Outcome: r.Outcome, Reason: r.Reason, Culprit: short(r.Culprit), Lasting: short(r.Lasting)}), " at []", "")
}

// want asks with no marks, then with the sweeper's, then ignoring those, and then the judge alone.
func (p *play) want(t *testing.T, want string, queries ...verdict.Query) {
	t.Helper()
	src, q := p.capture(), append(queries, verdict.Query{})[0]
	q.Reducer = cmp.Or(q.Reducer, p.reducer())
	Equal(t, "unswept", gist(ask(t, src, q)), want)
	p.sweep(t, src)
	Equal(t, "swept", gist(ask(t, src, q)), want)
	q.Exhaustive = true
	Equal(t, "exhaustive", gist(ask(t, src, q)), want)
	q.Oracle = true
	Equal(t, "by the oracle", gist(ask(t, src, q)), want)
}

func (p *play) sweep(t *testing.T, src *memory.Source) visit.Swept {
	s := visit.NewSweeper(src, src, p.reducer())
	s.Pace = pace
	return sweep(t, s)
}
