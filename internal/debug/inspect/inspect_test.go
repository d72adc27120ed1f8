package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// fixture is a simulated room, so busy that its replicas seldom share a cut.
type fixture struct {
	t       *testing.T
	src     *memory.Source
	records [][]history.Record
	truth   *sim.Truth
}

func simulate(t *testing.T, config sim.Config) *fixture {
	t.Helper()
	config.Rate, config.Keys, config.Events = 600, 50, 3000
	f := &fixture{t: t, src: &memory.Source{Interval: 256}}
	var err error
	if f.records, f.truth, err = sim.Generate(config); err != nil {
		t.Fatal(err)
	}
	for i, log := range f.records {
		if err := f.src.Append("room", string(rune('a'+i)), log...); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

func (f *fixture) logs() []*timeline.Log {
	return Must(timeline.Open(f.t.Context(), f.src, "room")).Logs
}

func replayer() *replay.Replayer { return replay.New(kv.Reducer{}) }

// hashes is the plain twin of Walk. It is indexed by position.
func (f *fixture) hashes(replica int) []history.StateHash {
	hashes := make([]history.StateHash, 1)
	for i := range f.records[replica] {
		hashes = append(hashes, hashes[i].After(&f.records[replica][i]))
	}
	return hashes
}

func (f *fixture) expect(replica int, visited *int) Visit {
	want := f.hashes(replica)
	return func(e *timeline.Entry, state history.StateHash) error {
		if *visited++; state != want[e.Pos] {
			return fmt.Errorf("position %d has %s, want %s", e.Pos, state, want[e.Pos])
		}
		return nil
	}
}

func TestReplayGivesTheRecordedHashesOnAHealthyLog(t *testing.T) {
	for seed := range uint64(6) {
		f := simulate(t, sim.Config{Seed: seed, Repeats: 0.05, Batches: 0.1, CheckEvery: 700, Listed: seed%2 == 0, Lives: []sim.Life{
			{Kind: sim.Restart, Event: 900, Replica: 0}, {Kind: sim.Rollback, Event: 1500, Replica: 1, Back: 1200}, {Kind: sim.Join, Event: 500, Replica: 2},
		}})
		if seed >= 4 {
			f.src.Expire("room", "a", 600)
		}
		for i, log := range f.logs() {
			var visited int
			err := Replay(log, log.Expired+1, log.End, replayer(), f.expect(i, &visited))
			if err != nil || visited != int(log.End-log.Expired) {
				t.Errorf("seed %d, replica %s: %v after %d records", seed, log.Replica, err, visited)
			}
		}
	}
}

func TestReplayKeepsItsOwnState(t *testing.T) {
	f := simulate(t, sim.Config{Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 1000, Replicas: []int{1}, Key: "k4", Add: true}}})
	log := f.logs()[1]
	var last history.StateHash
	err := Replay(log, 1, log.End, replayer(), func(_ *timeline.Entry, state history.StateHash) error { last = state; return nil })
	if healthy, recorded := f.hashes(0)[log.End], f.hashes(1)[log.End]; err != nil || last != healthy || last == recorded {
		t.Errorf("replay ends at %s, %v; the healthy replica at %s, and the log at %s", last, err, healthy, recorded)
	}
}

func TestWalkHasTheRecordedHashesAfterALoss(t *testing.T) {
	f := simulate(t, sim.Config{})
	f.src.Lose("room", source.Range{Replica: "a", From: 1000, To: 1099}, source.Gap)
	var visited int
	if err := Walk(f.logs()[0], 1, 3000, f.expect(0, &visited)); err != nil || visited != 2900 {
		t.Errorf("%v after %d records", err, visited)
	}
}

func TestStateIsWhatTheReplicaHeld(t *testing.T) {
	f := simulate(t, sim.Config{Batches: 0.2, Listed: true, Lives: []sim.Life{{Kind: sim.Restart, Event: 2000}}})
	held := map[string][]byte{}
	for _, r := range f.records[0] {
		for _, c := range r.Changes {
			held[c.Key] = c.After
		}
		if r.Pos%97 != 0 && r.Kind == history.Event {
			continue
		}
		point := Must(Match(f.logs()[:1], replayer(), source.Bound{Replica: "a", Pos: r.Pos}))[0]
		got := map[string][]byte{}
		for _, value := range Must(State(point, StateQuery{})) {
			got[value.Key] = value.Value
		}
		if !maps.EqualFunc(got, held, bytes.Equal) {
			t.Fatalf("at %d: got %d keys, which are not the %d held", r.Pos, len(got), len(held))
		}
	}
}

func TestStateSaysWhenKeysAreUnknown(t *testing.T) {
	f := simulate(t, sim.Config{})
	f.src.Expire("room", "a", 2900)
	point := Must(Match(f.logs()[:1], replayer()))[0]
	if values, err := State(point, StateQuery{}); len(values) == 0 || !errors.As(err, new(*source.MissingError)) {
		t.Errorf("got %d keys and %v, want some and a missing range", len(values), err)
	}
	if values, err := State(point, StateQuery{Keys: []string{"k0"}}); len(values) != 1 || err != nil {
		t.Errorf("the hottest key: got %d keys and %v", len(values), err)
	}
}

func TestStateFollowsARestoreToItsSource(t *testing.T) {
	f := simulate(t, sim.Config{})
	held := Must(f.logs()[0].ProgressAt(2000))
	Check(f.src.Append("room", "moved", history.Record{Kind: history.Restore, Extra: &history.Extra{
		Cut: held.Cut.Bytes(), State: held.State, From: history.Place{Replica: "a", Pos: 2000},
	}}))
	room := Must(Open(t.Context(), f.src, "room"))
	stateAt := func(replica string, pos history.Pos) string {
		point := Must(Match([]*timeline.Log{Must(room.Log(replica))}, replayer(), source.Bound{Replica: replica, Pos: pos}))[0]
		return fmt.Sprint(Must(State(point, StateQuery{})))
	}
	if got, want := stateAt("moved", 1), stateAt("a", 2000); got != want || len(want) < 1000 {
		t.Errorf("got %s, want %s", got, want)
	}
}

// lasting is a fault halfway through the room that no later event heals.
func lasting(kind sim.Kind) sim.Fault {
	if kind == sim.Order {
		return sim.Fault{Kind: kind, Event: 1500, Key: "own"}
	}
	return sim.Fault{Kind: kind, Event: 1500, Replicas: []int{1}, Key: "k4", Add: true}
}

func TestDiffShowsOnlyTheDamage(t *testing.T) {
	for _, kind := range sim.Kinds {
		fault := lasting(kind)
		f := simulate(t, sim.Config{Replicas: 2, Repeats: 0.02, Faults: []sim.Fault{fault}})
		logs := f.logs()
		for pos := history.Pos(50); pos <= logs[0].End; pos += 211 {
			var want []string
			if pos > 1700 {
				want = []string{fault.Key}
			} else if pos > 1400 {
				continue
			}
			points := Must(Match(logs, replayer(), source.Bound{Replica: "a", Pos: pos}))
			for _, quick := range []bool{false, true} {
				var got []string
				for _, d := range Must(Diff(points[0], points[1], StateQuery{Quick: quick})) {
					got = append(got, d.Key)
				}
				if !slices.Equal(got, want) {
					t.Errorf("%s, at a:%d, quick %v: got %v, want %v", kind, pos, quick, got, want)
				}
			}
		}
	}
}

func TestFindEvent(t *testing.T) {
	f := simulate(t, sim.Config{Faults: []sim.Fault{
		{Kind: sim.Misapplied, Event: 2000, Replicas: []int{1}, Key: "own"}, {Kind: sim.Skipped, Event: 2500, Replicas: []int{2}, Key: "other"},
	}})
	room := f.logs()[0].Room
	for i, want := range []string{"a right, b wrong, c right, ", "a right, b right, c not applied, "} {
		var got string
		for _, o := range Must(FindEvent(room, *f.truth.Splits[i].ID, replayer())).Outcomes {
			word := string(o.Fate)
			if o.Application != nil {
				word = map[bool]string{true: "right", false: "wrong"}[o.Reproduced]
			}
			got += o.Replica + " " + word + ", "
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if _, err := FindEvent(room, history.ID{Origin: "nobody", Seq: 1}, replayer()); err == nil || errors.As(err, new(*source.MissingError)) {
		t.Errorf("an unknown event gives %v, want a plain error", err)
	}
}
