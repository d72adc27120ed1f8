package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/rebuild"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func TestRebuild(t *testing.T) {
	nine := `0 ` + regexp.QuoteMeta(`{"restore":{"cut":{"x":9},"state":{"x":{"count":9}}}}`) + `\n`
	for name, c := range map[string]struct{ room, args, want string }{
		"a sound log":                     {"b: x1-9", "", nine},
		"wrong outcomes":                  {"b: x1-4 x5! x6-7! x8-9", "", nine},
		"the first of them":               {"b: x1-4 x5! x6-7! x8-9", "", `0 otherwise than recorded is x:5`},
		"a damaged snapshot":              {"a: x1-4 x5! x6 \n b: from=a:6 x7-9", "", nine},
		"one that names no source":        {"a: x1-4 x5! x6 \n b: load=a:6 x7-9", "", nine},
		"a spoilt one":                    {"a: x1-6 \n b: from=a:6! x7-9", "", nine},
		"a restart":                       {"b: x1-4 x5! load=b:5 x6-9", "", nine},
		"a rollback":                      {"b: x1-2! x3-6 from=b:3 x4-9", "", nine},
		"a duplicate":                     {"b: x1-5 x4 x6-9", "", nine},
		"a drift":                         {"b: x1-5 drift x6-9 check", "", `0 no event made are left out, the first to key "x" by position 6.*"count":9}`},
		"a skip":                          {"a: x1-9 \n b: x1-4 x6-9", "", `0 "except":\[\["x:5","x:5"\]\],"state":{"x":{"count":8}}`},
		"a skip that a snapshot claims":   {"a: x1-4 x6 \n b: from=a:5 x7-9", "", `0 "except":\[\["x:5","x:5"\]\],"state":{"x":{"count":8}}`},
		"one in a log that began late":    {"b: x1-2_ x3-4 x6 check x7-9", "", `3 running room`},
		"a fault before --since":          {"b: y1 x1-2 x3! x4-6 x7! x8-9", "--since b:6", `0 "state":{"x":{"count":109},"y":{"count":1}}`},
		"a time in the source's log":      {"a: x1 x2! x3-4 x5! x6 \n b: from=a:6 x7-9", "--since T4", `0 "count":109}`},
		"a time after the end":            {"b: x1-8 x9!", "--since T9", nine},
		"a gap":                           {"b: x1-4 x5~ x6-9", "", `3 5 \(gap\)`},
		"a gap and a check":               {"b: x1-4 x5!~ x6 check x7-9", "", `3 5 \(gap\)`},
		"a gap and a restart":             {"b: x1-4 x5!~ load=b:5 x6-9", "", `3 5 \(gap\)`},
		"a gap before --since":            {"b: x1-4 x5~ x6 check x7! x8-9", "--since b:8", nine},
		"a gap in the source":             {"a: x1-2 x3!~ x4-6 \n b: from=a:6 x7-9", "", `3 3 \(gap\)`},
		"one in a source that is unnamed": {"a: x1-2 x3!~ x4-6 \n b: load=a:6 x7-9", "", `3 3 \(gap\)`},
		"one after a stored state":        {"a: x1-6_ check load=a:1 x7~ x8-9 \n b: load=a:1 x7! x8-9", "", nine},
		"a gap outside the lineage":       {"a: x1-6 \n b: x1-2 x3~ x4 from=a:6 x7! x8-9", "", nine},
		"a snapshot from before capture":  {"a: x1-4_ \n b: x1-4_ check x5! x6-9", "", nine},
		"a late start":                    {"b: y1_ x1-4_ x5! x6-9", "", `3 running room`},
		"an expired start":                {"b: x1-6 x7! x8-9 expire=4", "", `3 ran before retention begins too`},
		"one that was sound":              {"b: x1-6 x7! x8-9 expire=4", "--since b:5", nine},
		"an expired key":                  {"b: y1-2 x1-6 x7! x8-9 expire=4", "--since b:5", `3 \(expired\)`},
		"one that a check lists":          {"b: y1-2 x1-6 x7! check x8-9 expire=4", "--since b:5", `0 "state":{"x":{"count":9},"y":{"count":2}}`},
		"a spoilt load after --since":     {"a: x1-6 \n b: at=50 from=a:6! x7-9", "--since T20", nine},
		"one at --since":                  {"a: x1-6 \n b: from=a:6! x7-9", "--since b:1", nine},
		"one before it":                   {"a: x1-6 \n b: from=a:6! x7-9", "--since b:2", `0 "count":16}`},
		"an expired source":               {"a: x1-3 x4! expire=4 \n b: from=a:4 x5! x6-9", "", `3 ran before retention begins too`},
		"one that expired before its end": {"a: x1-3 x4! x5-6 expire=6 \n b: from=a:4 x5! x6-9", "", `3 ran before retention begins too`},
		"one from before --since":         {"a: x1-4 expire=4 \n b: at=50 from=a:4 x5! x6-9", "--since T20", nine},
		"a peer's wrong outcome":          {"a: x1-2 x3! x4-9 \n b: x1-2 x3! x4-9 expire=4", "", `3 wrong outcome at position 3 of replica "a"`},
		"a peer's other state":            {"a: x1-9 \n b: x1-2 x3! x4-9 expire=4", "", `3 "a" had another with the same events`},
		"a peer that bears it out":        {"a: x1-9 \n b: x1-9 expire=4", "", nine},
		"a load that may be a mend":       {"b: x1-6 from=b:6! x7-9 expire=4", "", `3 may mend what went wrong`},
		"a changed load with no source":   {"z: x1-2_ check expire=1 \n a: load=z:1 x3! x4 \n c: load=z:1 x3! x4 \n b: load=a:3! x5-9", "--since a:1", nine},
		"a drift after a hash":            {"b: y1_ x1-4_ hash x5 drift=y x6-9 check", "", `3 don't add up to the hash`},
		"none after one":                  {"b: y1_ x1-4_ hash x5! x6-9 check", "", `0 "state":{"x":{"count":9},"y":{"count":1}}`},
		"a drift that only a hash shows":  {"b: x1-9 drift hash", "", `0 left out, the first to the state by position 10`},
		"a mend beside a crashed peer":    {"a: x1-2 sealed \n c: x1-6 \n b: x1-4 x5! x6 load=c:6! x7-9", "", nine},
		"a silent end":                    {"b: x1-9 silent", "", `3 from 10 on \(unflushed\)`},
		"a sealed one":                    {"b: x1-9 sealed", "", `3 sealed after position 9`},
		"a peer's":                        {"a: x1-4 silent \n b: x1-9 \n c: x1-9", "", nine},
		"the only peer's":                 {"a: x1-4 silent \n b: x1-9", "", `3 "a" lacks positions from 5 on.*another payload`},
		"one that has all the events":     {"a: x1-9 silent \n b: x1-9", "", nine},
		"an unknown replica":              {"a: x1", "", `2 no such replica`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t, newCounters(c.room))
			s.expect("rebuild r b " + c.args + " => " + c.want)
			if code, output := s.run("rebuild r b " + c.args); code != 0 && strings.Contains(output, `"restore"`) {
				t.Errorf("a refusal has a state: %s", output)
			}
		})
	}
}

func rebuilt(t *testing.T, src source.Source, replica string, r reducer.Reducer) string {
	result, err := rebuild.Replica(t.Context(), src, rebuild.Query{Room: "r", Replica: replica, Replayer: replay.New(r)})
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(lines.AppendRestore(nil, result.Restore)))
}

func TestARebuiltReplicaHasTheStateOfOneThatWasNeverWrong(t *testing.T) {
	for seed := range uint64(20) {
		src := new(memory.Source)
		config := sim.Config{Seed: seed, Events: 1500, Keys: 30, Rate: 50, Repeats: 0.05, Batches: 0.1, Listed: seed%2 == 0}
		for i, kind := range []sim.Kind{sim.Misapplied, sim.Duplicate, sim.Drift} {
			config.Faults = append(config.Faults, sim.Fault{Kind: kind, Event: 100*uint64(i) + 50 + seed, Replicas: []int{1}, Add: kind != sim.Drift})
		}
		config.Lives = []sim.Life{{Kind: sim.Restart, Event: 600, Replica: 1}, {Kind: sim.Resync, Event: 900, Replica: 2, Peer: 1}}
		simulate(src, "r", config)
		sound := Must(timeline.Open(t.Context(), src, "r")).Logs[0]
		for _, replica := range []string{"b", "c"} {
			line := `{"room":"r","replica":"z","pos":1,` + rebuilt(t, src, replica, kv.Reducer{})[1:]
			got := Must(new(lines.Parser).Parse([]byte(line))).Record.Extra.State
			Equal(t, fmt.Sprint("the hash of ", replica, " with seed ", seed), got, Must(sound.ProgressAt(sound.End)).State)
		}
	}
}

func TestRebuildGivesAMendedReducerTheKeysThatItNeeds(t *testing.T) {
	event := func(seq int, payload, before, after string) string {
		return fmt.Sprintf(`{"room":"r","replica":"a","pos":%d,"id":"a:%[1]d","payload":%q,"before":{%s},"after":{%s}}`+"\n", seq, payload, before, after)
	}
	mended := reducer.Func("mended", func(e reducer.Event, s reducer.State) error {
		switch key := strings.Trim(string(e.Payload), `"`); key {
		case "copy": // which did nothing, by mistake
			s.Set("to", s.Get("from"))
		case "reject":
			return reducer.ErrRejected
		default:
			s.Set(key, []byte("1"))
		}
		return nil
	})
	from, to := event(1, "from", `"from":null`, `"from":1`), event(2, "to", `"to":null`, `"to":5`)
	for room, want := range map[string]string{
		from + event(2, "copy", `"to":null`, `"to":null`):    `"state":{"from":1,"to":1}`,
		from + to + event(3, "copy", `"from":1`, `"from":1`): `"state":{"from":1,"to":1}`,
		from + event(2, "copy", `"from":1`, `"from":1`):      `"state":{"from":1,"to":1}`,
		from + event(2, "reject", `"from":1`, `"from":2`):    "rejects it",
	} {
		if got := rebuilt(t, roomOf(room), "a", mended); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s, from\n%s", got, want, room)
		}
	}
}

type writesAllItIsGiven struct{ kv.Reducer }

func (writesAllItIsGiven) Apply(_ reducer.Event, keys []history.Change) error {
	for i := range keys {
		keys[i].After = append([]byte("1"), keys[i].Before...)
	}
	return nil
}

func TestRebuildDoesNotLetAReducerWriteKeysThatItIsOnlyShown(t *testing.T) {
	room := `{"room":"r","replica":"a","pos":1,"id":"a:1","payload":0,"before":{"x":null},"after":{"x":1}}
{"room":"r","replica":"a","pos":2,"id":"a:2","payload":0,"before":{"y":null},"after":{"y":2}}`
	if got := rebuilt(t, roomOf(room), "a", writesAllItIsGiven{}); !strings.Contains(got, `changes the key "x" only if it is given that`) {
		t.Error(got)
	}
}

// appender's whole state is a string, which is its own hash.
type appender struct{ kv.Reducer }

func (appender) Apply(e reducer.Event, keys []history.Change) error {
	text := fmt.Appendf(nil, "%s%s", keys[0].Before[:len(keys[0].Before)-1], e.Payload[1:])
	keys[0].After, keys[1].After = text, text
	return nil
}

func TestAWholeStateIsComparedAndRebuilt(t *testing.T) {
	const sound = `{"room":"r","replica":"a","pos":1,"id":"a:1","payload":"p","whole":{"before":"","after":"p","state":""}}
{"room":"r","replica":"a","pos":2,"id":"a:2","payload":"q","whole":{"before":"p","after":"pq"}}
`
	const damaged = sound + `{"room":"r","replica":"a","pos":3,"id":"a:3","payload":"r","whole":{"before":"pq","after":"pqX"}}
{"room":"r","replica":"b","pos":1,"restore":{"cut":{"a":3},"whole":{"hash":"pqX","state":"pqX"},"from":{"replica":"a","pos":3}}}
{"room":"r","replica":"b","pos":2,"id":"a:4","payload":"s","whole":{"before":"pqX","after":"pqXs"}}`
	noSnapshot := strings.Replace(sound, `,"state":""`, "", 1)
	Equal(t, "a sound room", string(compareAll(t, roomOf(sound), appender{})[0].Outcome), "reproduced")
	Equal(t, "one with no snapshot", compareAll(t, roomOf(noSnapshot), appender{})[0].Reason, source.Undecided)
	Equal(t, "the first difference", compareAll(t, roomOf(damaged), appender{})[0].First.String(), "a:3")
	Equal(t, "the state", rebuilt(t, roomOf(damaged), "b", appender{}), `{"restore":{"cut":{"a":4},"whole":{"hash":"pqrs","state":"pqrs"}}}`)
	Equal(t, "one with no snapshot", strings.HasPrefix(rebuilt(t, roomOf(noSnapshot), "a", appender{}), rebuild.ErrUnknown.Error()), true)
}

func TestAWholeStateIsRebuiltFromWhatItWasAtTheStart(t *testing.T) {
	line := func(replica string, pos int, rest string) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,%s}`+"\n", replica, pos, rest)
	}
	event := func(replica string, pos, seq int, before, letter, snapshot string) string {
		return line(replica, pos, fmt.Sprintf(`"id":"u:%d","payload":%q,"whole":{"before":%q,"after":%q%s}`, seq, letter, before, before+letter, snapshot))
	}
	opening := func(replica, snapshot string) string {
		return line(replica, 1, `"restore":{"cut":{},"whole":{"hash":"p"`+snapshot+`}}`)
	}
	drifted := event("b", 2, 1, "BAD", "q", `,"state":"BAD"`)
	for name, c := range map[string]struct{ room, want string }{
		"a drift before the first event":  {opening("b", `,"state":"p"`) + drifted, `"state":"pq"`},
		"a start that only a peer gives":  {opening("a", "") + event("a", 2, 1, "p", "q", `,"state":"p"`) + opening("b", "") + drifted, `"state":"pq"`},
		"a start that no snapshot gives":  {opening("b", "") + drifted, "no saved snapshot gives"},
		"events before the next snapshot": {event("b", 1, 1, "", "p", "") + event("b", 2, 2, "p", "q", `,"state":"p"`), "give --since b:2 "},
	} {
		if got := rebuilt(t, roomOf(c.room), "b", appender{}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	aged := &memory.Source{Interval: 2}
	for _, text := range []string{event("b", 1, 1, "", "p", `,"state":""`), event("b", 2, 2, "p", "q", ""), event("b", 3, 3, "pq", "r", ""), event("b", 4, 4, "pqr", "s", `,"state":"pqr"`)} {
		Check(aged.Append("r", "b", Must(new(lines.Parser).Parse([]byte(text))).Record))
	}
	aged.Expire("r", "b", 2)
	if got := rebuilt(t, aged, "b", appender{}); !strings.Contains(got, "give --since b:4 ") {
		t.Errorf("after expiry: %s", got)
	}
	migrated := roomOf(event("a", 1, 1, "", "p", `,"state":""`) + line("b", 1, `"restore":{"cut":{"u":1},"whole":{"hash":"p2","state":"p2"},"from":{"replica":"a","pos":1}}`))
	result := Must(rebuild.Replica(t.Context(), migrated, rebuild.Query{Room: "r", Replica: "b", Replayer: replay.New(appender{})}))
	Equal(t, "the notes on a migration", result.Notes, []string{`changes that no event made are left out, the first to the state by position 1 of replica "b"`})
}

// fickle adds what kv does, or one more in every other call that it is told is a repeat.
type fickle struct {
	kv.Reducer
	calls   *atomic.Int64
	isLucky bool
}

func (f fickle) Apply(e reducer.Event, keys []history.Change) error {
	if e.Repeated && f.calls.Add(1)%2 == 0 || !e.Repeated && !f.isLucky {
		e.Payload = bytes.Replace(e.Payload, []byte(`"n":1`), []byte(`"n":2`), 1)
	}
	return f.Reducer.Apply(e, keys)
}

func TestNoReaderAnswersByLuck(t *testing.T) {
	room := roomOf(likes(1, 3))
	for _, isLucky := range []bool{false, true} {
		found := compareAll(t, room, fickle{calls: new(atomic.Int64), isLucky: isLucky})[0]
		Equal(t, fmt.Sprint("compare, lucky: ", isLucky), fmt.Sprint(found.Outcome, found.Nondeterministic), fmt.Sprint(compare.Differs, true))
	}
	unlucky := fickle{calls: new(atomic.Int64)}
	if got := rebuilt(t, room, "a", unlucky); !strings.Contains(got, replay.ErrVaries.Error()) {
		t.Errorf("rebuild: %s", got)
	}
	log := Must(timeline.Open(t.Context(), room, "r")).Logs[0]
	err := inspect.Replay(log, 1, log.End, replay.New(unlucky), func(*timeline.Entry, history.StateHash) error { return nil })
	Equal(t, "replay refuses", errors.Is(err, replay.ErrVaries), true)
}

// fickleOnce is fickle for one event.
type fickleOnce struct {
	fickle
	id history.ID
}

func (f fickleOnce) Apply(e reducer.Event, keys []history.Change) error {
	if e.ID != f.id {
		return f.Reducer.Apply(e, keys)
	}
	return f.fickle.Apply(e, keys)
}

func TestOpenBugAnEventOutsideTheSampleDoesNotPassByLuck(t *testing.T) {
	OpenBug(t, "compare-passes-an-unsampled-event-by-luck")
	lucky := fickleOnce{fickle{calls: new(atomic.Int64), isLucky: true}, history.ID{Origin: "a", Seq: 2}}
	Equal(t, "the outcome", compareAll(t, roomOf(likes(1, 320)), lucky)[0].Outcome, compare.Differs)
}

// slipsOnce gives one event another outcome, the first time only.
type slipsOnce struct {
	kv.Reducer
	id         history.ID
	hasSlipped *atomic.Bool
}

func (s slipsOnce) Apply(e reducer.Event, keys []history.Change) error {
	if e.ID == s.id && !s.hasSlipped.Swap(true) {
		e.Payload = bytes.Replace(e.Payload, []byte(`"n":1`), []byte(`"n":2`), 1)
	}
	return s.Reducer.Apply(e, keys)
}

func TestARebuildKeepsNoOutcomeThatCameOnlyOnce(t *testing.T) {
	slipping := slipsOnce{id: history.ID{Origin: "u", Seq: 2}, hasSlipped: new(atomic.Bool)}
	room := roomOf(counted("a", states("restore", 0, 1, ""), adds("u:1", 1, 2), adds("u:2", 2, 3)))
	if got := rebuilt(t, room, "a", slipping); !strings.Contains(got, "two outcomes") {
		t.Errorf("got %s, want a refusal for two outcomes", got)
	}
}

func TestCompareKeepsAnotherOutcomeThatItSawOnce(t *testing.T) {
	var records []string
	for i := range 320 {
		records = append(records, adds(fmt.Sprint("u:", i+1), i+1, i+2))
	}
	slipping := slipsOnce{id: history.ID{Origin: "u", Seq: 302}, hasSlipped: new(atomic.Bool)}
	found := compareAll(t, roomOf(counted("a", records...)), slipping)[0]
	Equal(t, "it has slipped", slipping.hasSlipped.Load(), true)
	Equal(t, "the outcome", found.Outcome, compare.Differs)
	Equal(t, "it is nondeterministic", found.Nondeterministic, true)
}

func TestAnEventOfARareKindDoesNotPassByLuck(t *testing.T) {
	for name, rare := range map[string]string{"a word": `"n":1,"by":"id-0","how":"merge"`, "a field": `"n":1,"by":"id-0","how":"usual","more":{"x":1}`} {
		var records []string
		for i := range 320 { // whose ids must leave room for the other fields' words
			fields := cmp.Or(map[int]string{301: rare}[i], fmt.Sprintf(`"n":1,"by":"id-%d","how":"usual"`, i))
			records = append(records, strings.Replace(adds(fmt.Sprint("u:", i+1), i+1, i+2), `"n":1`, fields, 1))
		}
		lucky := fickleOnce{fickle{calls: new(atomic.Int64), isLucky: true}, history.ID{Origin: "u", Seq: 302}}
		found := compareAll(t, roomOf(counted("a", records...)), lucky)[0]
		Equal(t, name, fmt.Sprint(found.Outcome, found.Nondeterministic), fmt.Sprint(compare.Differs, true))
	}
}

func TestIDsCrowdNoRareKindOutOfTheSample(t *testing.T) {
	cells := func(i int) string {
		var fields []string
		for cell := range 40 {
			fields = append(fields, fmt.Sprintf(`"c%d":"v%d"`, cell, i))
		}
		return strings.Join(fields, ",")
	}
	for name, fieldsOf := range map[string]func(how string, i int) string{
		"a pair":  func(how string, i int) string { return fmt.Sprintf(`"n":1,"call":[%q,"id-%d"]`, how, i) },
		"a table": func(how string, i int) string { return fmt.Sprintf(`"n":1,"how":%q,"cells":{%s}`, how, cells(i)) },
	} {
		var records []string
		for i := range 320 {
			fields := fieldsOf(cmp.Or(map[int]string{301: "merge"}[i], "usual"), i)
			records = append(records, strings.Replace(adds(fmt.Sprint("u:", i+1), i+1, i+2), `"n":1`, fields, 1))
		}
		lucky := fickleOnce{fickle{calls: new(atomic.Int64), isLucky: true}, history.ID{Origin: "u", Seq: 302}}
		found := compareAll(t, roomOf(counted("a", records...)), lucky)[0]
		Equal(t, name, fmt.Sprint(found.Outcome, found.Nondeterministic), fmt.Sprint(compare.Differs, true))
	}
}

// counted gives the lines of a log, from their own fields.
func counted(replica string, records ...string) (text string) {
	for i, fields := range records {
		text += fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,%s}`+"\n", replica, i+1, fields)
	}
	return text
}

// adds gives the fields of an event that adds one to k.
func adds(id string, before, after int) string {
	return fmt.Sprintf(`"id":%q,"payload":{"key":"k","n":1,"op":"add"},"before":{"k":{"count":%d}},"after":{"k":{"count":%d}}`, id, before, after)
}

func ignores(id string) string {
	return fmt.Sprintf(`"id":%q,"payload":{"key":"k","n":1,"op":"add"},"before":{"k":{"count":50}},"after":{"k":{"count":50}}`, id)
}

func states(kind string, through, count int, otherKeys string) string {
	cut := fmt.Sprintf(`"u":%d`, through)
	if through == 0 {
		cut = ""
	}
	return fmt.Sprintf(`%q:{"cut":{%s},"state":{"k":{"count":%d}%s}}`, kind, cut, count, otherKeys)
}

func TestARebuildOfARoomThatHadStateBeforeItsLogs(t *testing.T) {
	idle := `"id":"u:3","payload":{"key":"k","n":0,"op":"add"},"before":{"k":{"count":50}},"after":{"k":{"count":50}}`
	for name, c := range map[string]struct{ room, want string }{
		"an event that may be a repeat": {counted("b", ignores("u:9"), adds("u:10", 50, 51), states("check", 10, 51, "")), "may have had it before its log began"},
		"one that changes nothing":      {counted("b", idle, states("check", 5, 50, "")), `{"cut":{"u":5},"state":{"k":{"count":50}}}`},
		"a check in place of a restore": {counted("b", states("check", 0, 50, ""), adds("u:1", 50, 51)), `"state":{"k":{"count":51}}`},
		"unequal openings at two cuts": {
			counted("a", states("restore", 10, 50, ""), adds("u:11", 50, 51)) + counted("b", states("restore", 11, 51, `,"l":9`), adds("u:12", 51, 52)),
			`"b" opens with another state`,
		},
	} {
		if got := rebuilt(t, roomOf(c.room), "b", kv.Reducer{}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	mayRepeat := roomOf(counted("b", ignores("u:9"), adds("u:10", 50, 51), states("check", 10, 51, "")))
	Equal(t, "compare, of an event that may be a repeat", compareAll(t, mayRepeat, kv.Reducer{})[0].Outcome, compare.Refused)
}

func TestARebuildSinceAMendKeepsIt(t *testing.T) {
	at := func(second int, fields string) string {
		return fmt.Sprintf(`"time":"2027-01-01T00:00:%02dZ",%s`, second, fields)
	}
	mended := states("restore", 1, 1, "")
	room := counted("a", at(1, states("restore", 0, 0, "")), at(2, adds("u:1", 0, 7)), at(3, mended), at(4, states("check", 1, 1, ""))) +
		counted("b", at(20, mended), at(21, adds("u:2", 1, 9)))
	newShell(t, roomOf(room)).expect(`rebuild r b --since 2027-01-01T00:00:10Z => 0 "count":2}`)
}

// needy is kv, but needs the key l. Its outcome goes by that value's order of fields.
type needy struct{ kv.Reducer }

func (n needy) Apply(e reducer.Event, keys []history.Change) error {
	at := slices.IndexFunc(keys, func(c history.Change) bool { return c.Key == "l" })
	if e.Ordered != nil {
		*e.Ordered = true
	}
	switch {
	case at < 0 && e.Others != nil:
		*e.Beyond, *e.Others = true, []string{"l"}
	case at >= 0 && bytes.HasPrefix(keys[at].Before, []byte(`{"a"`)):
		return n.Reducer.Apply(e, keys[:at])
	}
	return nil
}

func TestAFetchedKeyHasNoKnownOrderOfFields(t *testing.T) {
	room := roomOf(counted("b", states("restore", 0, 50, `,"l":{"z":1,"a":2}`), adds("u:1", 50, 51)))
	Equal(t, "compare", compareAll(t, room, needy{})[0].Outcome, compare.Refused)
	Equal(t, "rebuild refuses", strings.Contains(rebuilt(t, room, "b", needy{}), "order of fields"), true)
}

func TestAnIgnoredRepeatNeedsNoKeys(t *testing.T) {
	hashOnly := fmt.Sprintf(`"restore":{"cut":{"u":3},"hash":"%s"}`, history.KeyHash("k", []byte(`{"count":50}`)))
	Equal(t, "compare", compareAll(t, roomOf(counted("b", hashOnly, ignores("u:3"))), needy{})[0].Outcome, compare.Reproduced)
}

// thrower leaves a whole state as it was.
type thrower struct{ appender }

func (r thrower) Apply(e reducer.Event, keys []history.Change) error {
	if e.Payload = []byte(`""`); e.Threw != nil {
		*e.Threw = true
	}
	return r.appender.Apply(e, keys)
}

func TestARebuildOfAWholeStateEndsAtAThrow(t *testing.T) {
	room := roomOf(counted("b", `"restore":{"cut":{},"whole":{"hash":"p","state":"p"}}`, `"id":"u:1","payload":"q","whole":{"before":"p","after":"pq"}`))
	Equal(t, "it refuses", strings.Contains(rebuilt(t, room, "b", thrower{}), "the reducer throws"), true)
}

// excerpt passes for an export that was given --since.
type excerpt struct{ source.Source }

func (x excerpt) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := x.Source.Head(ctx, room)
	head.Window = &source.Window{Since: source.Bound{Replica: "b", Pos: 8}}
	return head, err
}

func TestWhatAnExportLeavesOutIsNotTakenForSound(t *testing.T) {
	room := newCounters("b: x1-2 x3! x4-9 check expire=4")
	newShell(t, excerpt{room}).expect(`rebuild r b => 3 expired`)
}

func TestARebuildHoldsItsPayloadsAgainstTheOtherLogs(t *testing.T) {
	log := func(replica, n string, count int) string {
		second := strings.Replace(adds("u:2", 1, count), `"n":1`, n, 1)
		return counted(replica, states("restore", 0, 0, ""), adds("u:1", 0, 1), second, adds("u:3", count, count+1))
	}
	sound := func(replica string) string { return log(replica, `"n":1`, 2) }
	garbled := func(replica string) string { return log(replica, `"n":7`, 8) }
	const refused, mended = "has another payload for it, at position 3", `"state":{"k":{"count":3}}`
	for name, c := range map[string]struct{ room, want string }{
		"against one":                  {sound("a") + garbled("b"), refused},
		"against two":                  {sound("a") + garbled("b") + sound("c"), refused},
		"two against two":              {sound("a") + garbled("b") + sound("c") + garbled("d"), refused},
		"one that is outvoted":         {garbled("a") + sound("b") + sound("c"), mended},
		"a payload of the same effect": {sound("a") + log("b", `"n":1,"note":""`, 2), mended},
	} {
		if got := rebuilt(t, roomOf(c.room), "b", kv.Reducer{}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// guessing only guesses at one event, as a reducer does that goes by the order of members.
type guessing struct {
	kv.Reducer
	id history.ID
}

func (g guessing) Apply(e reducer.Event, keys []history.Change) error {
	err := g.Reducer.Apply(e, keys)
	if e.ID == g.id && e.Threw != nil {
		*e.Beyond, *e.Threw = true, true
	}
	return err
}

func TestARebuildLetsNoGuessConfirmARecordOfAMendedKey(t *testing.T) {
	for name, c := range map[string]struct {
		first int
		want  string
	}{"sound": {1, `"count":3`}, "wrong, and then right again": {0, "only guesses"}} {
		room := roomOf(counted("b", states("restore", 0, 0, ""), adds("u:1", 0, c.first), adds("u:2", c.first, 2), adds("u:3", 2, 3)))
		if got := rebuilt(t, room, "b", guessing{id: history.ID{Origin: "u", Seq: 3}}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// lagging is a room whose replica a is live, and saves the rest of its records only when it is asked to.
type lagging struct {
	*memory.Source
	rest []history.Record
}

func (l *lagging) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	if slices.Contains(replicas, "a") {
		Check(l.Append(room, "a", l.rest...))
		l.rest = nil
	}
	return l.Head(ctx, room)
}

func TestARebuildTakesNoPayloadThatAnUnheardPeerMayContradict(t *testing.T) {
	opening := []string{states("restore", 0, 0, ""), adds("u:1", 0, 1)}
	garbled := append(slices.Clone(opening), strings.Replace(adds("u:2", 1, 8), `"n":1`, `"n":7`, 1))
	const refused, taken = `replica "a" lacks positions from 3 on (unflushed)`, `"state":{"k":{"count":8}}`
	for name, c := range map[string]struct {
		tail         source.Tail
		others, want string
	}{
		"silent":                 {source.Silent, "", refused},
		"live":                   {source.Live, "", "has another payload for it, at position 3"},
		"sealed":                 {source.Sealed, "", taken},
		"silent, beside a third": {source.Silent, counted("c", garbled...), taken},
	} {
		room := &lagging{Source: roomOf(counted("a", opening...) + counted("b", garbled...) + c.others)}
		if room.SetTail("r", "a", c.tail); c.tail == source.Live {
			sound := strings.Replace(counted("a", adds("u:2", 1, 2)), `"pos":1`, `"pos":3`, 1)
			room.rest = []history.Record{Must(new(lines.Parser).Parse([]byte(sound))).Record}
		}
		if got := rebuilt(t, room, "b", kv.Reducer{}); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAReplicaDoesNotSecondItsOwnPayloadInARebuild(t *testing.T) {
	garbled := strings.Replace(adds("u:2", 1, 8), `"n":1`, `"n":7`, 1)
	opens := func(replica string, rest ...string) string {
		return counted(replica, append([]string{states("restore", 0, 0, ""), adds("u:1", 0, 1), states("check", 1, 1, "")}, rest...)...)
	}
	loads := func(replica string) string {
		return strings.Replace(states("restore", 1, 1, ""), `{"cut"`, fmt.Sprintf(`{"from":{"replica":%q,"pos":3},"cut"`, replica), 1)
	}
	sound := adds("u:2", 1, 2)
	for name, room := range map[string]string{
		"under its former name":         opens("a", garbled) + counted("b", loads("a"), garbled) + opens("c", sound),
		"against a record that it left": opens("a") + opens("b", sound, loads("b"), garbled),
	} {
		if got := rebuilt(t, roomOf(room), "b", kv.Reducer{}); !strings.Contains(got, "has another payload for it, at position 4") {
			t.Errorf("%s: got %s, want a refusal", name, got)
		}
	}
}
