package casefile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func load(t *testing.T, logs [][]history.Record) *memory.Source {
	src := &memory.Source{}
	for i, log := range logs {
		Check(src.Append("room", string(rune('a'+i)), log...))
	}
	return src
}

// savedCase is a case, and the reducer against which its fixes are checked: at first, the one that it was written with.
type savedCase struct {
	*Case
	broken reducer.Reducer
}

// roundTrip writes a room's case, and checks that it gives the original's culprits, evidence included.
func roundTrip(t *testing.T, src *memory.Source, r reducer.Reducer) (*savedCase, *report.Report) {
	t.Helper()
	original, err := verdict.Bisect(t.Context(), src, verdict.Query{Room: "room", Reducer: r})
	Check(err)
	if original.Outcome != report.Split {
		t.Fatalf("the room gives %s: %s", original.Outcome, original.Detail)
	}
	path := filepath.Join(t.TempDir(), "case")
	size, err := Write(t.Context(), path, src, original, r)
	Check(err)
	if info, err := os.Stat(path); err != nil || info.Size() != size || size > MaxBytes || info.Mode().Perm() != 0o600 {
		t.Fatalf("a case of %d bytes: %v, %v", size, info.Mode(), err)
	}
	file, err := archive.Open(t.Context(), path, nil)
	Check(err)
	t.Cleanup(func() { file.Close() })
	c, err := From(file)
	Check(err)
	again, _, err := c.Recheck(t.Context(), r)
	Check(err)
	for _, pair := range [][2]*report.Culprit{{original.Culprit, again.Culprit}, {original.Lasting, again.Lasting}} {
		if pair[0] != nil && pair[1] != nil {
			pair[1].Evidence.Reproduced = pair[0].Evidence.Reproduced
			pair[1].Evidence.Replays = pair[0].Evidence.Replays // which goes by the clock, and by luck
		}
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Fatalf("the original has %.500s\nand the case %.500s", fmt.Sprintf("%+v", pair[0]), fmt.Sprintf("%+v", pair[1]))
		}
	}
	room, err := timeline.Open(t.Context(), file, "room")
	Check(err)
	if scene, err := inspect.Stage(room.Logs, again.Culprit, replay.New(r)); err != nil || len(scene.Lanes) == 0 {
		t.Errorf("the case can't be drawn: %v", err)
	}
	return &savedCase{c, r}, original
}

func TestEveryKindIsProvedAgain(t *testing.T) {
	for _, kind := range sim.Kinds {
		for seed, config := range []sim.Config{
			{Rate: 600},
			{Rate: 4, Origins: 500, Batches: 0.2, Repeats: 0.05, Replicas: 5},
			{Rate: 100, Partitions: []sim.Partition{{Event: 2500, Lasts: 20e9, Side: []int{1}}}},
			{Rate: 50, CheckEvery: 500, Listed: true, Lives: []sim.Life{{Kind: sim.Restart, Event: 2990, Replica: 1}, {Kind: sim.Join, Event: 3100, Replica: 2}}},
		} {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				t.Parallel()
				config.Seed, config.Events = uint64(seed), 6000
				config.Faults = []sim.Fault{{Kind: kind, Event: 3000, Replicas: []int{1}, Key: "own", Add: kind == sim.Duplicate, Late: 1500}}
				if kind == sim.Drift {
					config.Faults[0].Key, config.Faults[0].Add = "k24", true
				} else if kind != sim.Duplicate && seed == 0 {
					config.Faults[0].Heal = 100
					config.Faults = append(config.Faults, sim.Fault{Kind: sim.Misapplied, Event: 5000, Replicas: []int{0}, Key: "later"})
				}
				logs, _, err := sim.Generate(config)
				Check(err)
				if _, report := roundTrip(t, load(t, logs), kv.Reducer{}); string(report.Culprit.Kind) != string(kind) {
					t.Errorf("the culprit is %s", report.Culprit.Kind)
				}
			})
		}
	}
}

// function is a reducer made of one function.
type function func(reducer.Event, []history.Change) error

func (function) Name() string { return "test" }

func (f function) Apply(event reducer.Event, keys []history.Change) error { return f(event, keys) }

// chain is two replicas' logs of one origin's events. The second replica gets one wrong.
func chain(events int, record func(pos int, wrong bool) history.Record) [][]history.Record {
	logs := make([][]history.Record, 2)
	for pos := 1; pos <= events; pos++ {
		for i := range logs {
			r := record(pos, i == 1)
			r.ID = history.ID{Origin: "a", Seq: uint64(pos)}
			logs[i] = append(logs[i], r)
		}
	}
	return logs
}

func TestLargePayloadsStayUnderTheLimit(t *testing.T) {
	store := function(func(event reducer.Event, keys []history.Change) error { keys[0].After = event.Payload; return nil })
	logs := chain(40, func(pos int, wrong bool) history.Record {
		noise := make([]byte, 500_000)
		_, _ = rand.NewChaCha8([32]byte{byte(pos)}).Read(noise)
		payload, _ := json.Marshal(noise)
		r := history.Record{Payload: payload, Changes: []history.Change{{Key: fmt.Sprint(pos), After: payload}}}
		if wrong && pos == 30 {
			r.Changes[0].After = []byte("0")
		}
		return r
	})
	roundTrip(t, load(t, logs), store)
}

func TestAWholeStateStartsFromItsSnapshot(t *testing.T) {
	hash := func(state int) []byte { return fmt.Appendf(nil, `"h%d"`, state) }
	count := function(func(_ reducer.Event, keys []history.Change) error {
		var state int
		err := json.Unmarshal(keys[0].Before, &state)
		keys[0].After, keys[1].After = fmt.Append(nil, state+1), hash(state+1)
		return err
	})
	logs := chain(3000, func(pos int, wrong bool) history.Record {
		before, after := pos-1, pos
		if wrong && pos > 1900 {
			before++
		}
		if wrong && pos >= 1900 {
			after++
		}
		r := history.Record{Payload: []byte("1"), Extra: &history.Extra{Whole: true}}
		r.Changes = []history.Change{{Key: history.WholeKey, Before: hash(before), After: hash(after)}}
		if pos%1000 == 1 {
			r.Extra.Snapshot = fmt.Append(nil, before)
		}
		return r
	})
	if _, report := roundTrip(t, load(t, logs), count); report.Culprit.ID.Seq != 1900 {
		t.Errorf("the culprit is %s", report.Culprit.ID)
	}
}

func TestFixes(t *testing.T) {
	idle := function(func(reducer.Event, []history.Change) error { return nil })
	rejecting := function(func(reducer.Event, []history.Change) error { return reducer.ErrRejected })
	putIsSet := function(func(event reducer.Event, keys []history.Change) error {
		event.Payload = bytes.ReplaceAll(event.Payload, []byte(`"op":"put"`), []byte(`"op":"set"`))
		return kv.Reducer{}.Apply(event, keys)
	})
	addsOnce := function(func(event reducer.Event, keys []history.Change) error {
		if slices.ContainsFunc(keys, func(c history.Change) bool { return c.Key == "own" && c.Before != nil }) {
			return nil
		}
		return kv.Reducer{}.Apply(event, keys)
	})
	for _, c := range []struct {
		kind          sim.Kind
		fixes, others []reducer.Reducer
	}{
		{sim.Order, []reducer.Reducer{putIsSet}, []reducer.Reducer{kv.Reducer{}, idle, rejecting}},
		{sim.Misapplied, []reducer.Reducer{kv.Reducer{}}, []reducer.Reducer{idle, rejecting}},
		{sim.Duplicate, []reducer.Reducer{addsOnce}, []reducer.Reducer{kv.Reducer{}, idle, rejecting}},
		{sim.Content, nil, []reducer.Reducer{kv.Reducer{}, idle, rejecting}},
	} {
		fault := sim.Fault{Kind: c.kind, Event: 300, Replicas: []int{1}, Key: "own", Add: c.kind == sim.Duplicate, Ignore: c.kind == sim.Misapplied}
		logs, _, err := sim.Generate(sim.Config{Events: 500, Faults: []sim.Fault{fault}})
		Check(err)
		saved, _ := roundTrip(t, load(t, logs), kv.Reducer{})
		if fault.Ignore {
			saved.broken = idle
		}
		for i, r := range append(c.fixes, c.others...) {
			answer, recheck, err := saved.CheckFix(t.Context(), r, saved.broken)
			Check(err)
			if want := i < len(c.fixes); *recheck.Fixed != want || !want && answer.Outcome == report.Agree {
				t.Errorf("%s, reducer %d: %s, and %s", c.kind, i, answer.Outcome, recheck.Fix)
			}
		}
	}
}

func TestAFixOfARepeatIsTriedThoughASnapshotHeldTheEvent(t *testing.T) {
	add := sim.Act{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(`{"key":"own","n":1,"op":"add"}`)}
	room := sim.Enact(sim.Story{
		{Replica: "a", Acts: []sim.Act{add, {Kind: sim.Save}}},
		{Replica: "b", Acts: []sim.Act{{Kind: sim.Load}, add}},
	}, sim.Style{From: true, Listed: true, Members: true})
	saved, _ := roundTrip(t, load(t, [][]history.Record{room.Log("a"), room.Log("b")}), kv.Reducer{})
	addsOnce := function(func(event reducer.Event, keys []history.Change) error {
		if keys[0].Before != nil {
			return nil
		}
		return kv.Reducer{}.Apply(event, keys)
	})
	idle := function(func(reducer.Event, []history.Change) error { return nil })
	for i, r := range []reducer.Reducer{addsOnce, idle, kv.Reducer{}} {
		_, recheck, err := saved.CheckFix(t.Context(), r, saved.broken)
		Check(err)
		Equal(t, fmt.Sprint("whether reducer ", i, " is a fix"), *recheck.Fixed, i == 0)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"version":1,"report":{"room":"r","culprit":{"id":"a:1","kind":"order"}}}`))
	f.Add([]byte(`{"version":2}`))
	f.Fuzz(func(t *testing.T, attachment []byte) {
		if c, err := decode(attachment); err == nil && (c.Version != version || c.Culprits()[0] == nil) {
			t.Errorf("accepted %+v", c)
		}
	})
}
