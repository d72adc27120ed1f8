package skim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// apply makes a log from a script. "x1+k" is event x:1 adding to key k, and "x1=k"
// is it overwriting k. After an event, "!" misapplies it and "*" gives it another
// payload. "~k" changes k between events.
func apply(t *testing.T, script string) (log []history.Record) {
	state := map[string][]byte{}
	for word := range strings.FieldsSeq(script) {
		if word[0] == '~' {
			state[word[1:]] = []byte(`{"value":"drifted"}`)
			continue
		}
		key, n := word[3:4], 1+strings.Count(word, "*")
		r := history.Record{ID: history.ID{Origin: word[:1], Seq: uint64(word[1] - '0')}, Changes: []history.Change{{Key: key, Before: state[key], After: state[key]}}}
		if r.Payload = fmt.Appendf(nil, `{"key":%q,"n":%d,"op":"add"}`, key, n); word[2] == '=' {
			r.Payload = fmt.Appendf(nil, `{"key":%q,"op":"put","ts":1,"value":%d}`, key, n)
		}
		if err := (kv.Reducer{}).Apply(reducer.Event{ID: r.ID, Payload: r.Payload}, r.Changes); err != nil {
			t.Fatal(err)
		}
		if strings.HasSuffix(word, "!") {
			r.Changes[0].After = []byte(`{"value":"wrong"}`)
		}
		state[key], log = r.Changes[0].After, append(log, r)
	}
	return log
}

func TestAdvance(t *testing.T) {
	const notCalm = "not calm"
	for name, c := range map[string]struct{ a, b, want string }{
		"the same order":                     {"x1+k y1+k", "x1+k y1+k", "{[2 2] 2}"},
		"another order":                      {"x1+k y1+k x2+j", "y1+k x1+k x2+j", "{[3 3] 3}"},
		"one side behind":                    {"x1+k x2+k x3+k", "x1+k", "{[1 1] 1}"},
		"a straddle that tangles no key":     {"x1+k x2+k", "x1+k y1+j x2+k", "{[2 1] 3}"},
		"a tangled tail":                     {"x1+k x2+k", "x1+k y1+k x2+k", "{[1 1] 1} ragged"},
		"a long tangled tail":                {"x1+k x2+k x3+k", "x1+k y1+k x2+k x3+k", "{[3 1] 4}"},
		"a tangle of unequal orders":         {"x1=k y1=k", "y1=k z1=k x1=k", notCalm},
		"nothing but a tangled tail":         {"x1+k", "y1+k x1+k", "{[1 0] 2}"},
		"orders that end unequal":            {"x1=k y1=k", "y1=k x1=k", notCalm},
		"a misapplied event that heals":      {"x1+k y1=k z1=k", "y1=k! z1=k x1+k", notCalm},
		"two payloads":                       {"x1+k y1=k z1=k", "y1=k* z1=k x1+k", notCalm},
		"a drift before the first touch":     {"x1=k", "~k x1=k", notCalm},
		"a drift among reordered events":     {"x1+k y1=k z1=k", "y1=k ~k z1=k x1+k", notCalm},
		"a drift that only one side has met": {"x1=k", "x1=k ~k x2=k", notCalm},
		"a repeat":                           {"x1+k", "x1+k x1+k", notCalm},
		"a skipped event":                    {"x1+j x2+k x3+j", "x1+j x3+j", notCalm},
	} {
		var src memory.Source
		if err := errors.Join(src.Append("r", "a", apply(t, c.a)...), src.Append("r", "b", apply(t, c.b)...)); err != nil {
			t.Fatal(err)
		}
		start := &history.Progress{Cut: history.NewCut(new(history.Origins))}
		room := Room{Name: "r", Window: 8, Logs: []Log{{Replica: "a"}, {Replica: "b"}}}
		room.Pairs = []Pair{{Logs: [2]int{0, 1}, Place: examine.Place{Progress: [2]*history.Progress{start, start}}}}
		skimmed, err := room.Advance(t.Context(), &src, replay.New(kv.Reducer{}, 0))
		got := fmt.Sprint(room.Pairs[0].Boundary)
		if errors.Is(err, ErrNotCalm) {
			got = notCalm
		} else if err != nil {
			t.Fatal(err)
		} else if skimmed.Ragged {
			got += " ragged"
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
