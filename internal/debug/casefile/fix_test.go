package casefile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func TestAFixNeedsTwoKnownAndEqualOutcomes(t *testing.T) {
	c := caseOf(t, lastWins, "12", "21")
	locks := function(func(event reducer.Event, keys []history.Change) error {
		if len(keys[0].Before) > 1 {
			return reducer.ErrRejected
		}
		keys[0].After = fmt.Appendf(nil, "[%s]", event.Payload)
		return nil
	})
	Equal(t, "one that rejects the second event", c.fixedUnder(t, locks), "false")
	serialises := function(func(event reducer.Event, keys []history.Change) error {
		if event.Ordered != nil {
			*event.Ordered = true
		}
		keys[0].After = fmt.Appendf(nil, `{"is":%s,"was":%q}`, event.Payload, keys[0].Before)
		return nil
	})
	Equal(t, "one that goes by the order of fields passes", c.fixedUnder(t, serialises) == "true", false)
}

func TestAFixThatReadsOrDeletesAnotherKeyIsUnknown(t *testing.T) {
	c := caseOf(t, lastWins, "12", "21")
	for name, use := range map[string]func(reducer.State){
		"reads":   func(state reducer.State) { state.Get("other") },
		"deletes": func(state reducer.State) { state.Set("other", nil) },
	} {
		Equal(t, name, c.fixedBy(t, func(digit []byte, state reducer.State) {
			greatestWins(digit, state)
			use(state)
		}), "unknown")
	}
}

func TestARepeatIsTriedOnWhatTheFixLeavesInASnapshot(t *testing.T) {
	add := sim.Act{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(`{"key":"k","n":1,"op":"add"}`)}
	room := sim.Enact(sim.Story{
		{Replica: "a", Acts: []sim.Act{add, {Kind: sim.Save}}},
		{Replica: "b", Acts: []sim.Act{{Kind: sim.Load}, add}},
	}, sim.Style{From: true, Listed: true, Members: true})
	c, _ := roundTrip(t, load(t, [][]history.Record{room.Log("a"), room.Log("b")}), kv.Reducer{})
	Equal(t, "one that remembers", c.fixedBy(t, func(_ []byte, state reducer.State) { state.Set("k", []byte(`["u:1"]`)) }), "true")
}

// wholly runs a rule on a whole state, which is its own hash.
func wholly(r rule) function {
	return func(event reducer.Event, keys []history.Change) error {
		state := reducer.Map{"k": keys[0].Before}
		r(event.Payload, state)
		keys[0].After, keys[1].After = state["k"], fmt.Appendf(nil, "%q", state["k"])
		return nil
	}
}

func wholeLogOf(r rule, order string) []history.Record {
	log := logOf(r, reducer.Map{"k": []byte("1")}, order)
	for i := range log {
		record := &log[i]
		c := record.Changes[0]
		record.Changes[0] = history.Change{Key: history.WholeKey, Before: fmt.Appendf(nil, "%q", c.Before), After: fmt.Appendf(nil, "%q", c.After)}
		record.Extra = &history.Extra{Whole: true}
	}
	log[0].Extra.Snapshot = []byte("1")
	return log
}

func wholeCaseOf(t *testing.T, r rule, orders ...string) *savedCase {
	logs := make([][]history.Record, len(orders))
	for i, order := range orders {
		logs[i] = wholeLogOf(r, order)
	}
	c, _ := roundTrip(t, load(t, logs), wholly(r))
	return c
}

func TestFixesOfWholeStatesMayDepartFromTheRecords(t *testing.T) {
	order, repeat := wholeCaseOf(t, lastWins, "234", "243"), wholeCaseOf(t, appends, "2345", "23435")
	Equal(t, "order, unchanged", order.fixedUnder(t, wholly(lastWins)), "false")
	Equal(t, "repeat, unchanged", repeat.fixedUnder(t, wholly(appends)), "false")
	Equal(t, "repeat, mended", repeat.fixedUnder(t, wholly(marks)), "true")
	Equal(t, "order, mended", order.fixedUnder(t, wholly(func(digit []byte, state reducer.State) {
		greatestWins(bytes.Repeat(digit, 2), state)
	})), "true")
}

func TestTheReducerThatNamedAMisappliedEventIsTheFixOfTheFaultyOne(t *testing.T) {
	own := func(digit []byte, state reducer.State) { state.Set("own"+string(digit), digit) }
	sound := rule(func(digit []byte, state reducer.State) {
		greatestWins(digit, state)
		own(digit, state)
	})
	logs := [][]history.Record{logOf(sound, reducer.Map{}, "12"), logOf(sound, reducer.Map{}, "21")}
	logs[0][1].Changes = slices.Delete(logs[0][1].Changes, 0, 1) // it misses the key that the other event wrote
	c, _ := roundTrip(t, load(t, logs), reducer.Func("sound", sound.apply))
	c = c.against(own)
	Equal(t, "the sound one", c.fixedBy(t, sound), "true")
	Equal(t, "the faulty one", c.fixedBy(t, own), "false")
}

func TestAFixThatReadsAnotherKeyUnseenIsUnknown(t *testing.T) {
	c := caseOf(t, func(digit []byte, state reducer.State) {
		state.Set(map[bool]string{true: "legacy", false: "k"}[digit[0] == '9'], digit)
	}, "912", "921")
	unless := func(flag string) function {
		return func(event reducer.Event, keys []history.Change) error {
			r := rule(greatestWins)
			if slices.ContainsFunc(keys, func(c history.Change) bool { return c.Key == flag }) {
				r = lastWins
			}
			return reducer.Func("silent", r.apply).Apply(reducer.Event{Payload: event.Payload}, keys)
		}
	}
	Equal(t, "a flag that is set", c.fixedUnder(t, unless("legacy")), "unknown")
	Equal(t, "one that isn't", c.fixedUnder(t, unless("absent")), "true")
}

func TestAFixMayTakeItsKeysFromTheRequest(t *testing.T) {
	c := caseOf(t, func(digit []byte, state reducer.State) {
		state.Set(map[bool]string{true: "other", false: "k"}[digit[0] == '1'], digit)
	}, "123", "132")
	Equal(t, "the greatest wins in each key", c.fixedUnder(t, function(func(event reducer.Event, keys []history.Change) error {
		for i, key := range keys {
			keys[i].After = []byte(max(string(key.Before), string(event.Payload)))
		}
		return nil
	})), "true")
}
