package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/stored"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func TestCompare(t *testing.T) {
	const reproduced = `0 ^{"room":"r","outcome":"reproduced"}\n`
	for name, c := range map[string]struct{ room, args, want string }{
		"a sound room":              {"a: x1-9 \n b: x1-9", "", reproduced},
		"one wrong replica":         {"a: x1-9 \n b: x1-4 x5! x6-9", "", `1 ^{"room":"r","outcome":"differs","first":"x:5","replica":"b","pos":5,"build":"kv","keys":\["x"\]}\n`},
		"all wrong alike":           {"a: x1-4 x5! x6-9 \n b: x1-4 x5! x6-9", "", `1 "first":"x:5","replica":"a"`},
		"a lone replica":            {"a: x1-4 x5! x6!", "", `1 "first":"x:5"`},
		"a fault since resynced":    {"a: x1-9 \n b: x1-4 x5! from=a:5 x6-9", "", `1 "first":"x:5"`},
		"an ancestor elsewhere":     {"a: y1-2 x1! \n b: y1 y2! x1", "", `1 "first":"y:2","replica":"b"`},
		"concurrent faults":         {"a: x1! y1 \n b: y1! x1", "", `1 "first":"x:1"`},
		"a drift":                   {"a: x1-2 drift x3-4", "", reproduced},
		"a fault before --since":    {"a: x1-4 x5! x6-9", "--since T6", reproduced},
		"a fault after --until":     {"a: x1-4 x5! x6-9", "--until T4", reproduced},
		"a fault at both bounds":    {"a: x1-4 x5! x6-9", "--since T5 --until T5", `1 "first":"x:5"`},
		"another build's fault":     {"a: x1-4 x5!", "--build v2", `3 "outcome":"reproduced","empty":true.*no event was compared`},
		"a gap":                     {"a: x1-9 \n b: x1-4 x5~ x6-9", "", `3 "outcome":"refused","reason":"gap","missing":\[{"replica":"b","from":5,"to":5`},
		"a gap before --since":      {"a: x1-4 x5~ x6-9", "--since T7", reproduced},
		"a gap beside a fault":      {"a: x1-2 x3~ x4 x5!", "", `1 "first":"x:5".*"reason":"gap"`},
		"a silent log":              {"a: x1-9 \n b: x1-4 silent", "", `3 "reason":"unflushed"`},
		"a sealed log":              {"a: x1-9 \n b: x1-4 sealed", "", `3 "reason":"gap"`},
		"a member with no log":      {"a: x1-9 members=a,z", "", `3 "replica":"z"`},
		"an expired start":          {"a: x1-9 expire=4", "", reproduced},
		"a room that has expired":   {"a: x1-8 expire=8", "", `3 "reason":"expired"`},
		"a prefix that has no room": {"a: x1!", "z", `3 ^0 rooms.*no event was compared`},
	} {
		t.Run(name, func(t *testing.T) {
			newShell(t, newCounters(c.room)).expect("compare --json " + c.args + " => " + c.want)
		})
	}
	newShell(t, newCounters("a: x1-2 x3~ x4 x5!")).expect(`compare => 1 ^room r: differs: first at event x:5, position 5 of a, build kv, in x; or earlier, since .*3 \(gap\)`)
}

func TestCompareTellsARepeatFromAnIgnoredEvent(t *testing.T) {
	ignored := func(pos, seq int) string {
		return fmt.Sprintf(`{"room":"r","replica":"a","pos":%d,"id":"a:%d","payload":{"op":"add","key":"k","n":1},"before":{"k":{"count":2}},"after":{"k":{"count":2}}}`+"\n", pos, seq)
	}
	newShell(t, roomOf(likes(1, 2)+ignored(3, 2)+ignored(4, 1))).expect("compare => 0 reproduced")
	newShell(t, roomOf(likes(1, 2)+ignored(3, 2)+ignored(4, 3))).expect("compare => 1 first at event a:3")
}

func TestCompareFindsAKeyThatTheReplicasForgotToWrite(t *testing.T) {
	indexing := reducer.Func("indexing", func(_ reducer.Event, s reducer.State) error {
		s.Set("k", []byte(`{"count":1}`))
		s.Set("index", []byte(`["k"]`))
		return nil
	})
	Equal(t, "outcome", compareAll(t, roomOf(likes(1, 1)), indexing)[0].Outcome, compare.Differs)
	guarded := reducer.Func("guarded", func(_ reducer.Event, s reducer.State) error {
		if s.Get("lock") == nil {
			s.Set("k", []byte(`{"count":1}`))
		}
		return nil
	})
	Equal(t, "the outcome, if it only reads one", compareAll(t, roomOf(likes(1, 1)), guarded)[0].Outcome, compare.Reproduced)
}

type countingReducer struct {
	kv.Reducer
	calls atomic.Int64
}

func (c *countingReducer) Apply(event reducer.Event, keys []history.Change) error {
	c.calls.Add(1)
	return c.Reducer.Apply(event, keys)
}

func compareAll(t *testing.T, src *memory.Source, r reducer.Reducer) (results []compare.Result) {
	Must(compare.Rooms(t.Context(), stored.Source{Source: src, Size: 2048, Ragged: true}, compare.Query{Reducer: r}, func(result compare.Result) error {
		results = append(results, result)
		return nil
	}))
	return results
}

func simulate(into *memory.Source, room string, config sim.Config) *sim.Truth {
	logs, truth, err := sim.Generate(config)
	Check(err)
	for i, log := range logs {
		Check(into.Append(room, string(rune('a'+i)), log...))
	}
	return truth
}

func TestCompareReplaysARecordOnceForAllReplicas(t *testing.T) {
	const events = 40_000
	src, counting := new(memory.Source), new(countingReducer)
	simulate(src, "r", sim.Config{Events: events, Replicas: 4, Rate: 0.1, Lives: []sim.Life{{Kind: sim.Join, Event: 10_000, Replica: 3}}})
	Equal(t, "results", compareAll(t, src, counting), []compare.Result{{Room: "r", Outcome: compare.Reproduced}})
	if calls := counting.calls.Load(); calls < events || calls > 1.5*events {
		t.Errorf("%d events took %d replays", events, calls)
	}
}

func TestCompareNamesThePlantedEventInEachRoom(t *testing.T) {
	src := new(memory.Source)
	var want []string
	for seed := range uint64(30) {
		config := sim.Config{Seed: seed, Events: 600, Keys: 20, Origins: int(seed % 3 * 8), Rate: 50, Repeats: 0.05, Batches: 0.1}
		if seed%5 != 0 { // the second fault descends from the first, and is on a replica whose name comes earlier
			config.Faults = []sim.Fault{{Kind: sim.Misapplied, Event: 50 + seed, Replicas: []int{2}, Add: true}, {Kind: sim.Misapplied, Event: 400, Replicas: []int{0, 1, 2}, Add: true}}
		}
		room := fmt.Sprintf("r%02d", seed)
		if truth := simulate(src, room, config); config.Faults == nil {
			want = append(want, room+" reproduced null")
		} else {
			want = append(want, fmt.Sprintf("%s differs %s", room, Must(json.Marshal(truth.Splits[0].ID))))
		}
	}
	var got []string
	for _, r := range compareAll(t, src, kv.Reducer{}) {
		got = append(got, fmt.Sprintf("%s %s %s", r.Room, r.Outcome, Must(json.Marshal(r.First))))
	}
	Equal(t, "results", strings.Join(got, "\n"), strings.Join(want, "\n"))
}

func TestEveryCommandTakesItsReducerFromTheEnvironment(t *testing.T) {
	t.Setenv(envReducer, `while read -r line; do echo '{"after":{"k":7}}'; done # secret`)
	s := newShell(t, roomOf(likes(1, 2)+asB.Replace(likes(1, 2))))
	s.expect(`
		compare => 1 first at event a:1
		rebuild r a => 0 "state":{"k":7}
		show r a:1 => 0 expected +7
		compare --reducer-cmd false => 2 "false"`)
}
