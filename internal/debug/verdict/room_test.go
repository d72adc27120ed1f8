package verdict_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

const room = "r"

var operation = regexp.MustCompile(`([a-z]+)([+=?])(\w+)`)

// calculate applies "x+1", "x=1", or "x?y", which deletes y if there is an x
// and otherwise doesn't touch it. The build v2 adds twice.
func calculate(event reducer.Event, state reducer.State) error {
	op := operation.FindStringSubmatch(string(event.Payload))
	held, _ := strconv.Atoi(string(state.Get(op[1])))
	n, _ := strconv.Atoi(op[3])
	switch {
	case op[2] == "=":
		state.Set(op[1], []byte(op[3]))
	case op[2] == "+" && event.Build == "v2":
		state.Set(op[1], fmt.Append(nil, held+2*n))
	case op[2] == "+":
		state.Set(op[1], fmt.Append(nil, held+n))
	case held != 0:
		state.Set(op[3], nil)
	}
	return nil
}

var calculator = reducer.Func("calculator", calculate)

// mistaking is a reducer that takes one operation for another.
func mistaking(op, other string) reducer.Reducer {
	return reducer.Func("mistaken", func(event reducer.Event, state reducer.State) error {
		event.Payload = []byte(strings.ReplaceAll(string(event.Payload), op, other))
		return calculate(event, state)
	})
}

// world is replicas that follow scripts, and what was captured of them.
type world struct {
	*memory.Source
	now  map[string]*moment
	past map[string]moment // by REPLICA:POS
}

type moment struct {
	pos   int
	state reducer.Map
	cut   map[string]uint64
}

func newWorld(script string) *world {
	w := &world{Source: &memory.Source{Interval: 16, SpanSize: 8}, now: map[string]*moment{}, past: map[string]moment{}}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		replica, steps, _ := strings.Cut(strings.TrimSpace(line), ": ")
		for step := range strings.SplitSeq(steps, ", ") {
			w.play(replica, step)
		}
	}
	return w
}

// play has a replica take one step:
//
//	p:1 x+1        applies an event; may go on with "as OP", "build NAME", "own HASH" or "lost in capture"
//	secretly x+1   changes the state with no record
//	check          logs the state
//	from a:3       restores what a held at position 3; may go on with "as OP", which spoils it
//	copy a:3       the same, without saying whence; "in-run x" names a run that no node knows
func (w *world) play(replica, step string) {
	words, options := strings.Fields(step), map[string]string{}
	for i := 2; i+1 < len(words); i += 2 {
		options[words[i]] = words[i+1]
	}
	m := cmp.Or(w.now[replica], &moment{state: reducer.Map{}, cut: map[string]uint64{}})
	w.now[replica] = m
	apply := func(op string) []history.Change {
		return Must(reducer.Track(m.state, reducer.Event{Payload: []byte(op), Build: options["build"]}, calculate))
	}
	type object = map[string]any
	snapshot := func() object {
		state := object{}
		for key, value := range m.state {
			state[key] = json.RawMessage(value)
		}
		return object{"cut": m.cut, "state": state}
	}
	line := object{"room": room, "replica": replica, "pos": m.pos + 1}
	switch words[0] {
	case "secretly":
		apply(words[1])
		return
	case "check":
		line["check"] = snapshot()
	case "from", "copy":
		m.state, m.cut = maps.Clone(w.past[words[1]].state), maps.Clone(w.past[words[1]].cut)
		if options["as"] != "" {
			apply(options["as"])
		}
		restore := snapshot()
		if line["restore"] = restore; words[0] == "from" {
			restore["from"] = object{"replica": at(words[1]).Replica, "pos": at(words[1]).Pos}
		}
	default:
		before, after := object{}, object{}
		for _, c := range apply(cmp.Or(options["as"], words[1])) {
			before[c.Key], after[c.Key] = json.RawMessage(c.Before), json.RawMessage(c.After)
		}
		maps.Copy(line, object{"id": words[0], "parents": []string{}, "payload": words[1], "before": before, "after": after})
		for field, option := range map[string]string{"reducer": "build", "own_hash": "own"} {
			if options[option] != "" {
				line[field] = options[option]
			}
		}
		id := at(words[0])
		m.cut[id.Replica] = max(m.cut[id.Replica], uint64(id.Pos))
	}
	m.pos++
	w.past[fmt.Sprint(replica, ":", m.pos)] = moment{m.pos, maps.Clone(m.state), maps.Clone(m.cut)}
	if options["lost"] == "" {
		record := Must(new(lines.Parser).Parse(Must(json.Marshal(line)))).Record
		if options["in-run"] != "" {
			record.Extra.Taken = history.Counted{Replica: replica, Run: 7, Number: 1}
		}
		Check(w.Append(room, replica, record))
	}
}

// count has a and b apply events p:FROM to p:TO, which add 1 to a few keys in turn. Replica b adds 2 where wrong picks.
func (w *world) count(from, to int, wrong func(n int) bool) *world {
	for n := from; n <= to; n++ {
		step := fmt.Sprintf("p:%d %c+1", n, 'k'+n%5)
		if w.play("a", step); wrong(n) {
			step += fmt.Sprintf(" as %c+2", 'k'+n%5)
		}
		w.play("b", step)
	}
	return w
}

func only(n int) func(int) bool { return func(i int) bool { return i == n } }

func at(place string) verdict.Bound {
	replica, pos, _ := strings.Cut(place, ":")
	return verdict.Bound{Replica: replica, Pos: history.Pos(Must(strconv.Atoi(pos)))}
}

// pace is small, so that small rooms have many rounds and snapshots.
const pace = 8

func (w *world) sweeper(src source.Source) *visit.Sweeper {
	s := visit.NewSweeper(src, w, calculator)
	s.Pace = pace
	return s
}

// sweep visits the room until there is no more to do, and returns the last listing with all the work.
func sweep(t *testing.T, s *visit.Sweeper) (swept visit.Swept) {
	for more, examined := true, int64(0); more; more = swept.Behind || swept.Again {
		swept = Must(s.Sweep(t.Context(), room))
		examined += swept.Examined
		swept.Examined = examined
		if swept.Again && !swept.Behind {
			time.Sleep(min(time.Until(swept.Due), time.Second))
		}
	}
	return swept
}

func ask(t *testing.T, src source.Source, q verdict.Query) *report.Report {
	t.Helper()
	if q.Room, q.Pace = room, pace; q.Reducer == nil {
		q.Reducer = calculator
	}
	report, err := verdict.Bisect(t.Context(), src, q)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// answer spells all that the contract has a report say.
func answer(r *report.Report) string {
	parts := []string{cmp.Or(string(r.Reason), string(r.Outcome))}
	for _, m := range r.Missing {
		parts[0] += fmt.Sprintf(" %s:%d-%d", m.Replica, m.From, *cmp.Or(m.To, new(history.Pos)))
	}
	if r.Culprit != nil {
		parts[0] = spell(r.Culprit)
	}
	if r.Lasting != nil {
		parts = append(parts, "lasting "+spell(r.Lasting))
	}
	if r.Lead != nil {
		parts = append(parts, "lead "+spell(r.Lead))
	}
	for _, b := range r.Behind {
		parts = append(parts, fmt.Sprintf("%s lacks %d from %s", b.Replica, b.Events, b.First))
	}
	return strings.Join(parts, "; ")
}

func spell(c *report.Culprit) string {
	text := string(c.Kind)
	add := func(given bool, value ...any) {
		if given {
			text += " " + fmt.Sprint(value...)
		}
	}
	add(c.ID != nil, c.ID)
	add(c.With != nil, "with ", c.With)
	add(c.Replica != "", "on ", c.Replica)
	add(true, c.Keys)
	add(c.Between == nil, "at ", strings.TrimPrefix(fmt.Sprint(c.Positions), "map"))
	add(c.Between != nil, "between ", *cmp.Or(c.Between, new([2]history.Pos)))
	for _, o := range c.Outcomes {
		add(true, strings.Join(o.Replicas, "+"), "/", strings.Join(o.Builds, "+"), strings.ReplaceAll(string(Must(json.Marshal(o.After))), `"`, ""))
	}
	add(c.Healed == report.Healed, "healed")
	add(c.Healed == report.HealingUnknown && !c.Unfollowed, "healing unknown")
	add(!c.Witnessed, "unwitnessed")
	return text
}
