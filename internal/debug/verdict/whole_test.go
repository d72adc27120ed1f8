package verdict_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/oracle"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// wholeKV is kv as a reducer that can't be split by key.
type wholeKV struct {
	keys map[history.ID][]string
}

type wholeState map[string]json.RawMessage

func (s wholeState) set(key string, value []byte) {
	if s[key] = value; len(value) == 0 {
		delete(s, key)
	}
}

func (s wholeState) encode() (text, hash []byte) {
	text, _ = json.Marshal(s)
	return text, fmt.Appendf(nil, `"%x"`, xxh3.Hash(text))
}

func (wholeKV) Name() string { return "whole kv" }

func (r wholeKV) Apply(event reducer.Event, keys []history.Change) error {
	var state wholeState
	if err := json.Unmarshal(keys[0].Before, &state); err != nil {
		return err
	}
	var touched []history.Change
	for _, key := range r.keys[event.ID] {
		touched = append(touched, history.Change{Key: key, Before: state[key], After: state[key]})
	}
	if err := (kv.Reducer{}).Apply(event, touched); err != nil {
		return err
	}
	for _, c := range touched {
		state.set(c.Key, c.After)
	}
	keys[0].After, keys[1].After = state.encode()
	return nil
}

// asWhole rewrites a log of events with only hashes, and the whole state now and then.
func (r wholeKV) asWhole(log []history.Record, every int) []history.Record {
	log, state := slices.Clone(log), wholeState{}
	for i := range log {
		e := &log[i]
		r.keys[e.ID] = nil
		for _, c := range e.Changes {
			r.keys[e.ID] = append(r.keys[e.ID], c.Key)
			state.set(c.Key, c.Before)
		}
		snapshot, before := state.encode()
		for _, c := range e.Changes {
			state.set(c.Key, c.After)
		}
		_, after := state.encode()
		if e.Changes, e.Extra = []history.Change{{Key: history.WholeKey, Before: before, After: after}}, (&history.Extra{Whole: true}); i%every == 0 {
			e.Extra.Snapshot = snapshot
		}
	}
	return log
}

// TestAReducerThatCannotBeSplitByKey gives the debugger only hashes and a few snapshots of rooms that the oracle knows key by key.
func TestAReducerThatCannotBeSplitByKey(t *testing.T) {
	small := func(name string, shape func(*plan)) scenario {
		return scenario{name, anything, func(p *plan) {
			p.Events, p.Keys, p.CheckEvery, p.Lag = min(p.Events, 100), min(p.Keys, 30), 0, nil
			shape(p)
		}}
	}
	eachRoom(t, []scenario{
		small("healthy", func(p *plan) { p.ragged(); p.partition() }),
		small("one fault", func(p *plan) { p.fault(p.event()) }),
	}, func(trial *trial, _ scenario) error {
		whole, s := wholeKV{map[history.ID][]string{}}, trial.circumstances(setup{})
		src, every := &memory.Source{Interval: s.Interval, SpanSize: s.SpanSize}, pick(trial.plan, 1, 10, 1000)
		for _, replica := range trial.replicas() {
			if err := src.Append(room, replica, whole.asWhole(trial.logs[replica], every)...); err != nil {
				return err
			}
		}
		report, err := verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: whole, Window: s.Window, Exhaustive: s.Exhaustive})
		if err == nil {
			err = oracle.Judge(oracle.Case{Logs: trial.logs}).CheckWhole(report)
		}
		if err != nil {
			return fmt.Errorf("%w\nreport: %s\nsetup: %s, a snapshot every %d", err, gist(report), s, every)
		}
		return nil
	})
}
