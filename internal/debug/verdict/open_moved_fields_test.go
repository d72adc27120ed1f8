package verdict_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

func TestAMovedFieldBlamesNoHealthyReplica(t *testing.T) {
	OpenBug(t, "moved-field-blames-a-healthy-whole-state")
	work := func(s *orderedState, payload string) string {
		if payload == "l=1" { // deletes the field, and sets it again
			s.order = slices.DeleteFunc(s.order, func(name string) bool { return name == "l" })
		}
		return s.work(payload)
	}
	p, a, b := newPlay()
	for replica, other := range map[*actor]string{a: "b", b: "a"} {
		s := &orderedState{actor: actor{state: reducer.Map{}}}
		for _, name := range "klmn" {
			s.work(string(name) + "=0")
		}
		apply := func(origin string, seq int) {
			id, whole, payload := fmt.Sprint(origin, ":", seq), object{"before": s.work("")}, map[string]string{"a": "n+1", "b": "n+100"}[origin]
			if id == "a:2" {
				payload = "l=1"
			}
			if len(replica.records) == 0 {
				whole["state"] = s.values()
			}
			whole["after"] = work(s, payload)
			replica.records = append(replica.records, object{"id": id, "parents": []string{}, "payload": payload, "whole": whole})
		}
		apply(replica.name, 1)
		for seq := 1; seq < 20; seq++ {
			apply(replica.name, seq+1)
			apply(other, seq)
		}
	}
	moving := reducer.Func("moving", func(event reducer.Event, keys reducer.State) error {
		if event.Ordered != nil {
			*event.Ordered = true
		}
		s := &orderedState{actor: actor{state: reducer.Map{}}}
		for name, value := range canon.Members(keys.Get(history.WholeKey)) {
			s.work(fmt.Sprintf("%s=%s", name, value))
		}
		keys.Set("hash", fmt.Appendf(nil, "%q", work(s, words(event)[0])))
		keys.Set(history.WholeKey, Must(json.Marshal(s.values())))
		return nil
	})
	Equal(t, "the answer", gist(ask(t, p.capture(), verdict.Query{Reducer: moving})), "agree")
}
