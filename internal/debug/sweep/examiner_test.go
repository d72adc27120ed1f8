package sweep

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
)

type wrongReducer func(keys []history.Change) error

func (wrongReducer) Name() string                                         { return "wrong" }
func (r wrongReducer) Apply(_ reducer.Event, keys []history.Change) error { return r(keys) }

func TestUnderAnyWrongReducerItListsWhatTheRecordsShow(t *testing.T) {
	b := []int{1}
	logs, _, err := sim.Generate(sim.Config{Seed: 7, Events: 20_000, Rate: 100, Keys: 100, Faults: []sim.Fault{
		{Kind: sim.Misapplied, Event: 1000, Replicas: b, Key: "x"},
		{Kind: sim.Skipped, Event: 2000, Replicas: b, Key: "y"},
		{Kind: sim.Duplicate, Event: 3000, Replicas: b, Key: "z", Add: true},
	}})
	Check(err)
	for name, wrong := range map[string]wrongReducer{
		// This one is right wherever a write loses, so it sees hundreds of splits.
		"does nothing": func([]history.Change) error { return nil },
		"writes junk":  func(keys []history.Change) error { keys[0].After = []byte("1"); return nil },
		"rejects":      func([]history.Change) error { return reducer.ErrRejected },
		"fails":        func([]history.Change) error { return errors.New("no") },
	} {
		var src memory.Source
		for i, log := range logs {
			Check(src.Append("r", string(rune('a'+i)), log...))
		}
		examiner := NewExaminer(&src, &src, map[string]reducer.Reducer{"": wrong}, 0)
		swept, err := examiner.Visit(t.Context(), "r", visit.Brief{})
		for swept.Behind {
			swept, err = examiner.Visit(t.Context(), "r", visit.Brief{})
		}
		var listed []string
		for _, c := range swept.Splits {
			listed = append(listed, string(c.Kind)+" "+strings.Join(c.Keys, ","))
		}
		Equal(t, name, strings.Join(listed, "; "), "disputed x; skipped y; duplicate z")
		Equal(t, name+": it says so", swept.WrongReducer || err != nil, true)
	}
}

func TestASkipOnALiveReplicaIsListedThoughTheReducerFails(t *testing.T) {
	logs, _, err := sim.Generate(sim.Config{Seed: 7, Events: 500, Rate: 5, Keys: 100, Faults: []sim.Fault{{Kind: sim.Skipped, Event: 100, Replicas: []int{1}, Key: "y"}}})
	Check(err)
	synctest.Test(t, func(t *testing.T) {
		var src memory.Source
		for i, log := range logs {
			Check(src.Append("r", string(rune('a'+i)), log...))
		}
		src.SetTail("r", "b", source.Live)
		examiner := NewExaminer(&src, &src, map[string]reducer.Reducer{"": wrongReducer(func([]history.Change) error { return errors.New("no") })}, 0)
		var swept visit.Swept
		for range 4 {
			swept, err = examiner.Visit(t.Context(), "r", visit.Brief{})
			time.Sleep(10 * time.Second)
		}
		if err == nil || len(swept.Splits) != 1 || swept.Splits[0].Kind != report.Skipped {
			t.Errorf("got %+v, %v", swept, err)
		}
	})
}

func TestAWrongReducerHidesNoContentSplit(t *testing.T) {
	logs, _, err := sim.Generate(sim.Config{Seed: 7, Events: 500, Rate: 100, Keys: 100, Faults: []sim.Fault{{Kind: sim.Content, Event: 100, Replicas: []int{1}, Key: "x", Add: true}}})
	Check(err)
	var src memory.Source
	for i, log := range logs {
		Check(src.Append("r", string(rune('a'+i)), log...))
	}
	junk := wrongReducer(func(keys []history.Change) error { keys[0].After = []byte("1"); return nil })
	Equal(t, "splits", len(Must(NewLocal(&src, map[string]reducer.Reducer{"": junk}).Survey(t.Context())).Splits), 1)
}
